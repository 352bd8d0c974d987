# A failed start erased the evidence of a shortened WAL file

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** After a start that could not bind its port, the next one served without three acknowledged writes.
- **Cause:** Opening padded the short file, or created a missing one, before the old status of the replicas was durable.
- **Fix:** After such a finding the WAL continues in a new file, and the others stay as they are.
- **Tests:** `wal_file_that_is_cut_within_its_frames_makes_the_disk_old_after_a_reboot`,
  `lost_wal_files_make_the_disk_old_also_after_a_reboot`.
- **Cost:** That start needs 256 KiB of free space.
