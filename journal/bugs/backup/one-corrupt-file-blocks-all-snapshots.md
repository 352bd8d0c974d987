# One corrupt file blocked snapshots that do not need it

- **Found by** a model tester of backup and restore, with `one_corrupt_file_blocks_all_snapshots.py`.
- **Symptom.** A flipped bit in a chain's first or last files failed every restore.
- **Cause.** The catalog needed the last file, and the search of the plan failed on any file that it probed.
- **Fix.** With `--until`, the catalog comes from the last readable file. The search skips unreadable files, and an earlier base replaces a failed one if its log files are not pruned. Without `--until` the restore fails and lists the times, so that it never picks an older snapshot silently.
- **Cost.** None.
- **Test.** `corrupt_file_costs_only_the_snapshots_that_need_it`.
