# A mount that hid the data disk passed the mount check

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** A node ran on an empty directory, and a balance of 111 ended as 11.
- **Cause:** The check took the longest matching mount point of the mount table, which also lists hidden mounts. A second disk on the
  same mount point has the same path in its file system, and passed too. So did every directory if `/proc` was unreadable.
- **Fix:** The kernel names the mount, through `fdinfo`, which unlike `statx` has the ID before Linux 5.8. The recorded path also counts the
  file systems in which the directory hides the same path. Two such mounts can swap their order at a reboot, so
  another storage ID counts as a replaced disk only if nothing is hidden. A node without `/proc` does not start.
- **Test:** `mount_that_hides_the_disk_changes_the_path`, and the script of this name.
