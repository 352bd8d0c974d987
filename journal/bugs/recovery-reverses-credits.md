# A recovery took back a credit that had been spent

Found by a model tester that reproduced the known bugs. One node was down, and the other rack was lost. A credit that had two racks and had been spent was reversed, and its payee had -100.

The debit's second copy was a tail in its survivor's rack. A group with transfers now keeps its tail [in the other rack](../ledger/holder-in-the-other-rack.md) while that is reachable.
The reversal remains for a debit whose tail had to be in the lost rack, above all in a rack cut and the catch-up after it.

`rack_loss_during_cut_reverses_credit` is expected to fail. In a complete cut, the other rack has the same state with and without the transfer. So after the loss of the first rack,
no rule can restore a credit that was applied during the cut. The only fix for that is that credits wait for the end of the cut, which `tail_disk_percent = 0` does. It is no default,
because credits are required to flow in a cut. This proof covers only a complete cut, in which the debit and the credit are both lost.

The reversal of a credit that has survived is unfixed, and not shown to be impossible: in a partial cut, as in the reproduction, in the catch-up, and while a tail moves.
A relay of the debit through its holder, and a move of the sources' tails before the destinations catch up, might end it. Neither was tried.

Cost: format version 6, up to three more connections per node, and a commit on one copy crosses the racks. A rack cut beside a dead node stops the credits of its groups until their tails are backfilled.

Tests: `credits_flow_beside_a_dead_node_and_survive_the_loss_of_the_other_rack` and `tail_of_a_dead_node_follows_a_rack_cut_and_its_end`.
