# A slow clock of the operator's machine withdrew snapshots

- **Found by:** A model tester of the fixes to backups.
- **Symptom:** After a forced recovery, the snapshots with the lost payments were no longer restorable.
- **Cause:** The generation was the command's Unix time, which a backup takes for the time of the recovery.
- **Fix:** The command takes the time from the status of the kept node. Only a node of 0.5.0 has none.
- **Cost:** None.
- **Test:** `generation_of_a_recovery_is_the_time_of_the_nodes_and_not_of_the_command`.
