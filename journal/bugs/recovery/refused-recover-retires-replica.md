# A refused recovery had already retired the other replica

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `recover` on a lost store failed as not applied, and `rebuild-store` could then no longer resume the group.
- **Cause:** The only check of the store was in the last request.
- **Fix:** The planner refuses a kept node with a lost store or a halted replica. Before the first retirement, the command waits
  until the kept node is active and has written to the store.
- **Tests:** `recovery_that_the_kept_node_would_refuse_has_no_plan`, and the script of this name.
