# Repairs during an outage of reads took the last space of a full disk

- **Found by:** 2 of 14,000 simulation seeds of pass 2, once they injected read errors.
- **Symptom:** After the errors had ended, no trim freed the disk.
- **Cause:** Every segment that was read counted as damaged, and its repair could take all free space and the reserve file, so
  compaction had no space.
- **Fix:** In its first five minutes, a repair without a known corruption takes only half of `min_free_disk_mb`, like a snapshot.
- **Tests:** `repair_of_read_errors_leaves_a_full_disk_its_last_space_for_five_minutes`.
- **Cost:** On such a disk, the repair of a bad sector starts five minutes later.
