# `DISK_FULL` did not name the cursor of a stopped backup

- **Found by:** The review of the project's known issues.
- **Symptom:** A holding cursor stopped retention until both disks were full. The error blamed only `min_free_disk_mb`, and no
  alert covered holding cursors other than a backup's.
- **Cause:** The cursor keeps its promise by design, because the alternative is a gap in the backup. Only the messages were
  missing.
- **Fix:** The error and the status name the cursor and the command that deletes it, and `TwinlogHoldingCursorStalled` fires at a
  lag of an hour. The script also shows that the cluster and the backup both continue after the deletion.
- **Cost:** None.
- **Tests:** `stopped_consumer_costs_the_follower_one_step_and_its_cursor_is_named_on_a_full_disk`, and the reproduction
  `stopped_backup_fills_disks`.
