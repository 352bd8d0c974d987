# A start needed free space on a copy-on-write file system, or with `--old-disk`

- **Found by:** a model tester of pass 3, as `full_btrfs_prevents_start` and `old_disk_flag_needs_free_space`.
- **Symptom:** The node exited with `No space left on device`, beside an intact reserve file.
- **Cause:** A start writes the last WAL page again, which takes a new block on btrfs, and `--old-disk` creates a file. Neither used the reserve.
- **Fix:** Both shorten the reserve file in doubling steps until they succeed.
- **Tests:** `node_starts_on_a_full_copy_on_write_file_system`, and the reproduction `old_disk_flag_needs_free_space`. The tester's
  script for btrfs passes too, and is not kept because it needs that file system.
- **Also:** Without a restart, no trim freed a full btrfs within 40 s. The node shortened the reserve file by 12 KiB at a time, but btrfs
  frees an extent only as a whole. There the node now deletes the file, so another program can take all its space at once.
