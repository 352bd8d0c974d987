# A corrupt `backup.json` or `pruned.json` blocked every restore

- **Found by:** The model that fixed [the other corrupt files](one-corrupt-file-blocks-all-snapshots.md).
- **Cause:** Each existed once, and every command reads both.
- **Fix:** Each has a copy, which is written after it and before any deletion. `verify` names a corrupt one, and `run` or `prune` repairs it.
- **Not fixed:** A corrupt last file still stops `run`. Later snapshots need its entries, so going on would take a new series of each group, whose number the lost manifest may have used.
  A backup at a new URL has the same effect, and the old cursor holds the records meanwhile.
- **Tests:** `corrupt_descriptor_and_prune_marker_are_replaced_by_their_copies`, and `corrupt_last_file_stops_backup_run`, which is expected to fail.
