# A complete recovery from a former replica was reported as timed out

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The command exited with 1 while the group was paired in generation 2. An earlier fix of this pass caused that.
- **Cause:** The kept node handed the group over and deleted its replica between two polls, and success required that replica.
- **Fix:** If the kept node is not placed and has no replica, a placed leader of the new generation counts, unless another replica
  has started that generation.
- **Tests:** `recovery_is_complete_after_the_kept_node_has_handed_the_group_over`, and the script of this name.
