# A restore counted as complete while a leader's time stood still

- **Found by:** A model tester of [the wait for the end of a restore](witness-outage-after-restore-stops-hold-expiry.md). No release had the bug.
- **Symptom:** A hold of 2 s was captured after 12 s. One leader did not reach the witness and the restore exited with 0, or the command was killed in its last wait and its repeat said "is complete".
- **Cause:** The command waited for any one node, but each leader uses its own metadata. Neither the status nor a repeat counted a stopped time as unfinished.
- **Fix:** The command waits for every node with a replica. The status counts such groups, and a repeat continues while the metadata has `created_for_restore`.
- **What remains:** A repeat after the store has recorded the end does not wait again. It names `credits pending`, and the status still counts the groups of a leader that is behind.
- **Tests:** `restore_fails_until_each_node_knows_of_its_end`, `restore_fails_until_the_store_has_recorded_its_end`, and `witness_outage_after_restore_stops_hold_expiry` with `--one-leader` and `--interrupt`.
