# A holder whose tail could not move was safe to stop

Found by a model tester of the operator's tools. After a trim, an approved restart or a drain of the holder ended the group's protection and its credits.

Cause: the status checked only the size and that a candidate answers. The leader left a draining holder at once if it could not move the tail.

Fix: the leader reports `tail_immovable`, from the condition that its prefill uses, and the status also checks the candidates' tail budgets. A draining or displaced holder keeps such a tail.
Cost: `drain-node` then fails until the group is paired. A trim between the approval and the stop needed a [further fix](../transfers/compaction-takes-entries-of-next-holder.md).

Test: `holder_of_trimmed_entries_is_not_safe_to_stop_and_keeps_its_tail_in_a_drain`. Script: `holder_of_trimmed_group_is_safe_to_stop.py`.
