# A late rewind left the backup's cursor behind

- **Found by** the simulator, in seed 72000873 of `--backup` of 0.5.0.
- **Symptom.** Retention never trimmed two idle groups.
- **Cause.** A delayed commit with `rewind` moved the cursor back. The copier had cached its last commit, and sent none until the next record.
- **Fix.** Each round commits the cursor. A commit that changes nothing logs nothing.
- **Cost.** One more call per group and round.
- **Test.** `running_backup_undoes_a_late_rewind_of_its_cursor`.
