# A recovery took back a credit that had been spent

Found by a model tester that reproduced the known bugs. One node was down, and the other rack was lost. A credit that had two racks and had been spent was reversed, and its payee had -100.

The debit's second copy was a tail in its survivor's rack. A group with transfers now keeps its tail [in the other rack](../../ledger/holder-in-the-other-rack.md) while that is reachable.
Elsewhere, credits [wait for both racks](../../ledger/credits-wait-for-both-racks.md), except in a complete cut.

Cost: format version 6, up to three more connections per node, and a commit on one copy crosses the racks. A rack cut beside a dead node stops the credits of its groups until their tails are backfilled.

Tests: `credits_flow_beside_a_dead_node_and_survive_the_loss_of_the_other_rack` and `tail_of_a_dead_node_follows_a_rack_cut_and_its_end`.
