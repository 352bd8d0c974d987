# A restore failed at once if a node was down at its start

- **Found by:** A model tester of backup and restore, on 0.5.0.
- **Symptom:** `node 1 does not answer`, in spite of `--timeout 5min`.
- **Cause:** The check of the disk space asked the nodes once.
- **Fix:** It repeats that each second until the timeout.
- **Tests:** `restore_waits_for_a_node_that_is_down_at_its_start`, and the reproduction.
