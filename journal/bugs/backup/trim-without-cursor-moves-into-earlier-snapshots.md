# A trim without a cursor moved into earlier snapshots

- **Found by** a model tester of backup and restore, with `trim_without_cursor_moves_into_earlier_snapshots.py`.
- **Symptom.** After the deletion of the backup's cursor, a restore to a time before a trim lacked the trimmed records.
- **Cause.** Only a group with a cursor was sealed before a trim.
- **Fix.** From format version 5 on, a seal precedes every command without a logical time, with or without a cursor. That now includes the expiry of idempotency keys, and a command in the millisecond of a time mark, which a backup does not count.
- **Cost.** One more entry of 11 bytes for each such command. Commands that 0.5.0 has logged without a seal stay undated.
- **Test.** `snapshot_excludes_a_later_command_of_a_group_without_a_cursor`.
