# The reserve file grew back before the job that needed it ran again

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** Groups never paired again in six simulation seeds with a small `min_free_disk_bytes`.
- **Cause:** The disk no longer counted as full, so the file took the space back. The workaround of 0.3.0, raising that setting
  to two manifests, kept other disks full.
- **Fix:** The file does not grow for 1.5 s after a release, and the workaround is removed.
- **Tests:** `released_reserve_does_not_grow_back_before_the_failed_job_is_repeated`,
  `trim_frees_space_although_min_free_disk_bytes_is_below_two_manifests`.
