# The first start after 0.2.0 ran on a bare mount point

- **Found by** a model-run test of 0.3.0.
- **Symptom.** The node acknowledged a write below the mount, and afterwards refused its real disk.
- **Cause.** Release 0.2.0 writes no directory record, and the mount check passed without one.
- **Fix.** At format version 2 and without that record, an empty directory is refused if the metadata gives the node a group that is not moving. A first version looked for
  the previous disk in the registers, and a model tester showed that it missed added nodes (`late_mount_of_added_node`).
- **Test.** `empty_directory_of_a_node_without_a_directory_record_needs_the_flag`.
- **Cost.** Replacing a disk at that same start needs `--abandon-storage`.
- **Still open.** A node that has missed a rebuild of the store has no record either (`late_mount_after_store_rebuild`). The same rule at every format version
  fixed that, but stopped the recovery of disks that were lost together with the store, and a migration with an emptied node. It was withdrawn.
