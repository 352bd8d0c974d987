# A corrupt last log file stopped `backup run`

- **Found by:** The model that fixed [the other corrupt files](one-corrupt-file-blocks-all-snapshots.md).
- **Cause:** Only the last file of a chain has the state from which the next one continues.
- **Fix:** The copier adds a file without rows, which has the manifest from before the corrupt file and the checksum in the head. It gives each group a placeholder series that no log continues,
  and skips the number that the corrupt file may have used. So each group is copied again, as after a trim.
- **Rejected:** Replacing the file, because two copiers could then delete each other's replacement. A copy of the manifest in the head, because later snapshots would still need the file's entries.
- **Cost:** A new copy of the partition's groups. A trimmed group lacks the snapshots from the corrupt file to that copy. `verify` fails until the file is repaired or pruned.
- **Not fixed:** A corrupt last base file stops the bases, and so `--once`, while the log is still copied. `prune` can have deleted the log before a base that only this file names,
  so a chain that continued without it would offer snapshots without their start. Two corrupt last log files also stop the run.
  So does one that a killed copier has not named in the head yet, which a model tester found: `corrupt_file_after_head_stops_backup`. Nothing was tried for it.
- **Tests:** `backup_continues_after_a_corrupt_last_log_file`, and the reproduction. `backup_continues_after_a_corrupt_last_base_file` is expected to fail.
