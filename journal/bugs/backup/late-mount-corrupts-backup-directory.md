# A late mount mixed two backups

- **Found by** a model tester that compared the code with outside documentation, with `late_mount_corrupts_backup_directory.py`.
- **Symptom.** A process that had started before the mount wrote a file and a head of its own backup into the real one.
- **Cause.** Each write resolved the path anew.
- **Fix.** Writes and deletions go through the descriptor of the opened directory, and the process fails once the path names another one. In any store, a file is created only if `backup.json` has its ID. The second backup below the mount point is still created, since a cluster may have several: the error says to delete its cursor.
- **Cost.** One small read per file. A directory needs `/proc`.
- **Test.** `store_never_changes_a_directory_that_has_replaced_its_own`.
