# A download took the last space of a full follower

- **Found by:** Simulation seed 111613 at `f072172`, in pass 2.
- **Symptom:** The follower had 4 KiB free, and half of its data files were unused. No manifest fit, so none was deleted, and the group stayed on one copy.
- **Cause:** A download counted the bytes of its chunks, but key runs and padding took up to three times as much. A full disk was
  measured only every 500 ms. Unlike other jobs, staging kept files that left no space for a manifest. The scripted test shows
  this cause. The seed itself has only the same final state.
- **Fix:** The space is measured after each staging job, and such a job deletes its files if they leave no space for two manifests.
- **Test:** `download_whose_files_are_larger_than_its_chunks_leaves_a_full_disk_its_last_space`.
- **Cost:** Two measurements of the free space for each staging job.
