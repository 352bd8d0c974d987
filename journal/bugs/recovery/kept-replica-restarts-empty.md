# A recovery planned to keep a replica, and restarted the group empty

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** For a replica that an earlier recovery had retired, the plan printed `keep node 1` with 99 records. The group then
  had none, and the exit status was 0.
- **Cause:** The planner excluded a retired replica only by the generations of the reports. The node also counted the metadata's
  generation, and decided by itself to restart empty.
- **Fix:** The planner counts the metadata's generation too, so the plan says that the group restarts empty and lists the replica
  as retired. The request names the expected log, and the node refuses any other. Keeping that replica was rejected: a superseded
  replica never serves again, and `dump --archived` still prints it.
- **Tests:** `replica_that_a_recorded_recovery_has_retired_is_not_planned_as_kept`, and the script of this name.
