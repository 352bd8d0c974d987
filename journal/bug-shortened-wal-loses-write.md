# A truncated last WAL file passed after a reboot

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Acknowledged writes of a lone survivor vanished without a warning.
- **Cause:** Recovery checked only that the file is not empty.
- **Fix:** Without a restart marker, a file is a gap if it ends at or within its frames and has a size that no writer gives it:
  no multiple of 4 KiB, or less than a new file. A cut at a later page boundary looks like a file that was growing. Detecting it
  needs the size in the file's first frame, and so a new format version.
- **Tests:** `wal_file_that_is_cut_within_its_frames_makes_the_disk_old_after_a_reboot`, and the reproduction
  `shortened_wal_loses_write`.
- **Cost:** A lone survivor with such a file waits for its peer or a forced recovery.
