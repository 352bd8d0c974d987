# A node that started before a rebuild ran on the copy below its mount point

- **Found by:** A lead of pass 3, reproduced in pass 4.
- **Symptom:** The node started while the store was empty. `--disks-are-current` resumed the copy, and a write on one copy was lost,
  although the rebuilt metadata listed the node's disk.
- **Cause:** The mount was compared with the metadata only at the start, when the store had none.
- **Fix:** A node exits before its shard gets a new store identity, if its cache lists its own mount and the rebuilt metadata another.
  So it sends no log report for that identity, and the command creates no register. The check at its next start refuses the copy.
  It continues if the rebuild's source is not newer than its cache, or if its cache lists another mount, as that of a directory
  that has just been moved does.
- **Tests:** `copy_is_refused_if_a_rebuild_from_a_newer_cache_lists_another_mount`, and the script of this name.
- **Cost:** A node needs `--abandon-storage` if two rebuilds in a row miss both it and its change of mount, and the placement was edited
  between them.
