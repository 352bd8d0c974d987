# `add-node` reported moves that it had not made

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The new node had another witness prefix and never joined. The command printed 8 moved replicas, and exited with 0.
- **Cause:** It printed the count of its preview, and the planner leaves a silent node out.
- **Fix:** The command waits until the new node can take replicas, before `replace-node` drains the old one, and fails after
  `--stall-timeout`. The count compares the placements before and after.
- **Tests:** `replacement_that_cannot_join_fails_the_command_and_drains_nothing`, and the script of this name.
