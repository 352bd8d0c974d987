# `remove-node` dropped a holder that was both silent and former

Found by a model tester of tails. The removed node had the only second copy of `tail_protected` payments, which were then lost with the survivor.

Cause: for a group with a leader, former holders were known only from their own reports.

Fix: the leader reports the holders that it knows, and a silent one counts until the group has a second copy. A leader that has restarted knows only those of the epochs that it has not compacted.

Cost: such a node can be removed only after those groups are paired or protected again.

Tests: `silent_former_holder_of_an_available_group_counts_until_it_has_a_second_copy`, `leader_reports_a_silent_former_holder`.
