# A failed fence made a connected pair wait for the witness

Found by a model tester of tails and elections. After a rack cut in which the witness lost replies and then failed, up to 18 of 120 groups served nothing until its return.

Cause: the leader had logged a tail epoch, and a vote for its peer deposed it. Only the witness elected a tail-bound replica, and the peer's log was shorter.
A leader that had won again waited for its fence too.

Fix: the deposed process has its tail [released](../../protocol/release-of-sealed-tails.md), and the peer's vote then elects it. A replica that the witness elects while the register
names no holder needs no fence before it pairs, since its vote has invalidated every earlier one.

Tests: `leader_whose_fence_has_failed_is_elected_by_its_peer_after_the_release`, `leader_that_the_witness_elects_needs_no_fence_unless_the_register_names_a_tail`,
the scenario `tail-outage-duel`, and `connected_groups_serve_without_the_witness_after_random_faults`. Script: `failed_fence_binds_pair_to_witness.py`.
