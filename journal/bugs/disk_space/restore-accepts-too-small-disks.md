# A restore accepted disks that were too small

- **Found by:** A model tester of backup and restore.
- **Symptom:** The restore of 4,000,000 accounts passed its check with 114 MB, needed over 268 MB, and stopped with `DISK_FULL`.
- **Cause:** The check added a fixed 50% to the commands. The key index costs bytes per key, and the WAL was missing.
- **Fix:** The check of the files estimates each group's distinct keys from its 512 lowest hashes, which needs no change of the
  format. The disk check is then repeated with 48 bytes per key. It includes the WAL, and sums the nodes of one file system.
- **Cost:** The check of the files hashes each key. The estimate for that backup is 457 MB, so some disks that would just do are
  rejected.
- **Tests:** `estimate_covers_the_key_index_and_the_wal_of_small_records`, `key_that_several_files_have_counts_once`, and the
  reproduction `restore_accepts_too_small_disks`.
