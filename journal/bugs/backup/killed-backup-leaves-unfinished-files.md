# A killed backup left hidden files

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** Three kills left three files `.unfinished-*` with 32 MB, which nothing deleted.
- **Cause:** Only a destructor deleted them.
- **Fix:** A writer locks its file, and `run` and `prune` delete those without a lock. `O_TMPFILE` was rejected, because NFS lacks
  it.
- **Cost:** Each start lists the directory once.
- **Tests:** `unfinished_file_is_deleted_unless_it_is_being_written`, and the reproduction
  `killed_backup_leaves_unfinished_files`.
