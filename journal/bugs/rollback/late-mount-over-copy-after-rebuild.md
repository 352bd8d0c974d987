# After a rebuild, a node ran on the copy below its mount point

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** `--disks-are-current` resumed the copy, and a write on one copy was lost.
- **Cause:** Without a directory record, only an empty directory was compared with the metadata's mount.
- **Fix:** Every directory is, after the node has waited for the store's metadata.
- **Tests:** `metadata_replaces_a_missing_directory_record`, and the script of this name.
- **Cost:** A node that is down during a rebuild, and changes its mount before its next start, needs `--abandon-storage`. For one that
  starts while the store is still empty, see `late-mount-over-copy-before-rebuild.md`.
- **Follow-up:** A tester bypassed the check with a slow store (`slow_store_skips_mount_check`), and with a restored directory record
  (`late_mount_over_copy_after_restore`). It now reads the store's metadata if the cache is behind, and also runs beside such a record.
