# A node that was drained for its upgrade from 0.2.0 runs on the bare mount point

- **Found by:** a model tester of pass 1.
- **Symptom:** It gets its groups back, and later refuses its real disk.
- **Cause:** `mount_check.rs` takes each node without a settled group for one that has just been added.
- **Fix:** Open, not tried. Do not exempt a node that the metadata marks as draining.
- **Test:** The reproduction of this name, which is expected to fail.
