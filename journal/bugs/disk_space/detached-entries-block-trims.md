# One group's detached entries kept the trims of other groups from freeing a full disk

- **Found by:** a model tester of pass 3. A regression of pass 2.
- **Symptom:** After a corrupt WAL record with 20 MB behind it, on a disk that another program had filled, a trim freed nothing.
- **Cause:** Each manifest held the detached entries twice, so none fit, and no file is deleted without one.
- **Fix:** Manifests omit them until a checkpoint, since a replay finds them again. That checkpoint waits while they would not fit, or would make the disk full.
- **Tests:** `trim_of_another_group_frees_a_full_disk_and_the_detached_entries_survive`, and the reproduction of this name.
- **Cost:** With less usable space than eight times their size, the node writes no checkpoint until the replica is refilled or restored.
- **What remains:** Meanwhile a trim frees only segments, and no WAL file.
