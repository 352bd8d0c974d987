# `remove-node` removed a silent holder with the only copy

Found by a model tester of the operator's tools. With the survivor lost and its holder stopped, `--safe-to-stop` and `remove-node` accepted the holder.

Cause: both took a node's tails from its own report, so a silent node had none.

Fix: they use [one function](../../cluster/copies-of-a-group.md), and so does the edit that removes a node. Cost: a dead node in the rack of a lost replica can be removed only after that group's recovery.

Test: `silent_holder_of_an_unavailable_group_is_not_safe_to_stop_or_remove`. Script: `remove_node_drops_silent_holder.py`.
