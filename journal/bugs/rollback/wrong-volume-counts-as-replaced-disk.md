# Another volume at the mount point counted as a replaced disk

- **Found by:** a model tester of 0.5.0.
- **Symptom:** The node was refilled on the wrong volume and committed alone there. With its real disk back, the group was unavailable, and the status advised a forced recovery.
- **Cause:** The directory record had the path within the file system, which is `/` on both volumes.
- **Fix:** The record also has the file system's UUID, or without `/dev/disk/by-uuid` its type and `f_fsid`. A directory with another storage ID on another file system is refused while the recorded one
  is still attached or mounted anywhere. The UUID comes first because XFS derives `f_fsid` from the device number, which a swap of two disks changes.
- **Rejected:** Refusing every other file system. Each replaced disk, and each cloud instance that returns with an empty local disk, would then need an operator.
- **Cost:** A failed disk that stays attached needs `--abandon-storage`. 0.5.0 ignores the new field, so no format changes.
- **Tests:** `other_volume_is_refused_while_the_disk_is_still_attached`, and the reproduction. Both use tmpfs: the UUID path has not run, for lack of udev.
- **What remains:** If the node cannot see its own disk, as in a container or after a detachment, the other volume equals a replacement in everything that it can read. The same holds without a directory record.
