# After `twinlog migrate`, a node joined on a bare mount point

- **Found by:** A model tester, before the release of 0.5.0.
- **Symptom:** The node acknowledged a payment alone, and then refused its real disk.
- **Cause:** Releases 0.1 and 0.2 record no directory. The check for that applied only at format version 2, and `finalize-upgrade` recorded
  the mount of an empty directory if the node had none.
- **Fix:** The check applies to every node without a listed mount, and an edit records only the mount of a directory with entries.
- **Tests:** `mount_of_an_empty_directory_is_not_recorded_for_a_migrated_node`, and the script of this name.
