# A node that has missed a rebuild of the store runs on a bare mount point (open)

- **Found by** a model tester of pass 1.
- **Symptom.** It acknowledges a write below the mount, and afterwards refuses its real disk.
- **Cause.** Only a running node writes its directory record to a rebuilt store, and the mount check passes without one.
- **Attempt.** Refusing every unrecorded empty directory fixed it, but stopped the recovery of disks that were lost together with the store. The record
  must survive the rebuild instead, for example in the metadata.
- **Test.** The script `late_mount_after_store_rebuild`, which is expected to fail.
