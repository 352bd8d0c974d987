# A copy below the mount point hid a late mount

- **Found by** a model-run test of 0.3.0.
- **Symptom.** The node was refilled on the bare mount point and acknowledged a write there, which the mount then hid.
- **Cause.** The mount check passed every directory with the recorded storage ID, which an old copy has too.
- **Fix.** After a change of the mount, the check reads the node's record (R17). It refuses a copy that a newer one has followed, unless the node has
  `--old-disk` or `--abandon-storage`.
- **Test.** `only_the_newest_copy_of_a_directory_may_change_its_mount`.
- **Cost.** A backup that is restored onto a differently mounted disk needs one of these flags.
- **Regression.** The first version also refused the newest disk on a restored store (`restored_store_refuses_current_disk`, by a model tester). It now ignores an earlier record.
