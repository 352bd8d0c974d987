# A running copier of 0.5.0 overwrote the head that should stop it

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** If this release first ran on a backup during a round of 0.5.0, the old process continued. Its files have no manifest extension, so they offered withdrawn times again.
- **Cause:** 0.5.0 reads the head at the start of a round, and replaces it unconditionally at the end.
- **Fix:** A file of version 2 has its manifest under another footer key. 0.5.0 must read a file to add the next one, and that creation is conditional, so no race remains.
  A run adds a file to each chain that ends in one of version 1, even if nothing has changed.
- **Rejected:** Readers that merge the last extension before files of 0.5.0. They would search an unbounded number of files, which `prune` can have deleted.
- **Cost:** One more file for each chain, once. The old process reports the new file as corrupt.
- **Tests:** `continued_backup_of_release_0_5_ends_in_a_file_that_it_cannot_read`, and the reproduction.
