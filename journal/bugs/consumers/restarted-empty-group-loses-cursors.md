# A group that restarts empty loses its cursors without an error

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** A consumer continued at offset 0 of the new generation, although the records that it had processed were lost.
- **Cause:** A missing cursor meant a new consumer.
- **Fix:** That of [a new cursor that a recovery drops](recovery-drops-new-cursor-silently.md).
- **Cost:** The same.
- **Test:** `cursor_that_a_forced_recovery_has_lost_stops_its_consumer`, and the reproduction.
