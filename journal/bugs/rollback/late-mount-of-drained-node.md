# A node that was drained for its upgrade from 0.2.0 ran on the bare mount point

- **Found by:** A model tester of pass 1.
- **Symptom:** It got its groups back, and later refused its real disk.
- **Cause:** The mount check took each node without a settled group for one that had just been added.
- **Fix:** A node that is draining, or that `cluster init` has listed, is not exempt.
- **Tests:** `metadata_replaces_a_missing_directory_record`, and the script of this name.
