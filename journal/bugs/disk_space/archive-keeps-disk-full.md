# An archived replica kept its disk space

- **Found by:** A model tester of pass 2.
- **Symptom:** After a recovery that retired a full replica, its node was full again with a tenth of the data, and no status showed
  why.
- **Cause:** Every replica of an older generation is archived, and nothing deleted an archive.
- **Fix:** The status and `DISK_FULL` name archives, and `twinlog cluster delete-archive` deletes them on a running node. Deleting a
  replica that seems to be a prefix of the kept log was rejected, because the kept node's disk may be old.
- **Tests:** `deletion_of_an_archive_frees_a_full_disk_and_keeps_other_archives`, and the script of this name, which now takes that step.
