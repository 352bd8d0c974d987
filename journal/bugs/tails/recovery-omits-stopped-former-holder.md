# A forced recovery omitted a stopped former holder

Found by a model tester that reproduced the known bugs. The command warned, exited with 0, and dropped 21 protected payments that the holder's disk had.

Cause: the plan listed tails only from running nodes, and nothing refused it.

Fix: the command waits until [each possible holder](../../cluster/copies-of-a-group.md) is active or named in `--stopped-node`, and fails after `--timeout`.
Cost: the operator must also attest dead nodes of that rack which held nothing.

Test: `silent_node_in_the_rack_of_the_lost_survivor_needs_an_attestation`. Script: `recovery_omits_stopped_former_holder.py`.
