# `prune` freed nothing on a full file system

- **Found by** a model tester of the operator's tools, with `prune_fails_on_full_backup_directory.py`.
- **Symptom.** `prune` failed with `No space left on device`, so the backup stayed stopped.
- **Cause.** It must write `pruned.json` before its first deletion.
- **Fix.** `run` and `prune` keep the file `.reserve` in a directory, and `prune` deletes it if that write fails.
- **Cost.** 256 KiB. A backup of 0.5.0 gets the file at its next run.
- **Test.** The script, which `.ci/run` runs.
