# `drain-node` reported a cancelled drain as done

- **Found by:** A model tester of the operator's tools.
- **Symptom:** It exited with 0 while the node had 5 of its 6 replicas, after a concurrent `add-node`.
- **Cause:** The command ended when the plan had no work.
- **Fix:** Each command that drains a node checks, in its last metadata and while it waits for tails, that the node is removed, or draining and empty.
- **Cost:** None.
- **Test:** `drain_fails_once_another_command_has_ended_it`.
