# Tiny files kept a disk full

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** No trim ended `DISK_FULL`.
- **Cause:** A full disk forbade the merges that free the padding of those files.
- **Fix:** Merges of extents below half a page always run.
- **Tests:** `small_checkpoints_of_a_full_disk_are_merged`.
