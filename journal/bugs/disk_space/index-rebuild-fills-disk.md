# One corrupt index page filled the disk for good

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The node stayed `disk full, damaged data` after any trim.
- **Cause:** The old runs stay during a rebuild, for a salvage, so the index had to fit twice. Snapshots waited for a compaction
  that needs the index.
- **Fix:** If the disk is full, the node verifies every segment of the group, and then drops the old runs. Dropping them
  unverified would make all older keys unknown if a segment is damaged too. Snapshots no longer wait for that compaction.
- **Tests:** `key_index_that_does_not_fit_twice_is_rebuilt`, and the reproduction `index_rebuild_fills_disk`.
- **Cost:** Such a rebuild reads the group's log once more.
