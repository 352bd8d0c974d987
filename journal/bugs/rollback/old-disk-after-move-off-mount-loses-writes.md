# A move onto the root file system left no record

- **Found by:** a model tester of the fixes of 0.6.0.
- **Symptom:** After the loss of the store, a node ran on its former disk, and `--disks-are-current` resumed it.
- **Cause:** [The record of a move](late-mount-after-outdated-rebuild.md) went only beside the new mount point, and `/` has no parent.
- **Fix:** It also goes into the parent of `data_dir`.
- **Tests:** `former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing`, and the reproduction.
- **What remains:** After a move onto the root file system, a former disk that is mounted above `data_dir` hides that file too.
