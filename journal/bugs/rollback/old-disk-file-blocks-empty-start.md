# `old-disk-applied` counted as a foreign file

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A node that had lost its manifest exited at every start instead of starting empty.
- **Cause:** The list of the directory's own files lacked that name.
- **Fix:** It has the name.
- **Tests:** `directory_without_its_manifest_starts_empty_and_keeps_its_files_until_told`, and the reproduction
  `old_disk_file_blocks_empty_start`.
