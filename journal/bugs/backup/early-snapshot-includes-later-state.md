# An early snapshot included a later cursor

- **Found by** a model tester that reproduced the known bugs, with `early_snapshot_includes_later_state.py`.
- **Symptom.** A snapshot from before the first run had a cursor that was created 2 s later.
- **Cause.** A group was not sealed before the commit of its first cursor.
- **Fix.** From format version 5 on, a seal precedes every command without a logical time, with or without a cursor. That now includes the expiry of idempotency keys, and a command in the millisecond of a time mark, which a backup does not count.
- **Cost.** One more entry of 11 bytes for each such command. Commands that 0.5.0 has logged without a seal stay undated.
- **Test.** `snapshot_excludes_a_later_command_of_a_group_without_a_cursor`.
