# A truncated last WAL file passed after a reboot

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Acknowledged writes of a lone survivor vanished without a warning.
- **Cause:** Recovery checked only that the file is not empty.
- **Fix:** Without a restart marker, a file is a gap if it ends at or within its frames and has a size that no writer gives it:
  no multiple of 4 KiB, or less than a new file. A cut at a later page boundary looks like a file that was growing. Format
  version 4 [detects that too](../../storage/wal-sector-checksums.md), and the deletion of the last files.
- **Tests:** `wal_file_that_is_cut_within_its_frames_makes_the_disk_old_after_a_reboot`,
  `wal_file_that_is_cut_at_a_page_boundary_makes_the_disk_old`, `deletion_of_the_last_wal_files_makes_the_disk_old`, and the reproduction
  `shortened_wal_loses_write`.
- **Cost:** A lone survivor with such a file waits for its peer or a forced recovery.
