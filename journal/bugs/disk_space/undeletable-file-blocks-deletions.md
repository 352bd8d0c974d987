# One undeletable data file kept the later ones

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a trim, a node with one immutable file kept 42 of 95 MiB.
- **Cause:** The deletion ended at its first error, and each manifest listed the files in the same order.
- **Fix:** Every file is tried. A failure is repeated after 5 s, and no longer stops the process if it is an I/O error.
- **Tests:** `undeletable_data_file_keeps_no_other_from_being_deleted`, and the reproduction
  `undeletable_file_blocks_deletions`.
