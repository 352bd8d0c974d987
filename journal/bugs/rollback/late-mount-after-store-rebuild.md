# A node that had missed a rebuild of the store ran on a bare mount point

- **Found by:** A model tester of pass 1.
- **Symptom:** It acknowledged a write below the mount, and afterwards refused its real disk.
- **Cause:** Only a running node writes its directory record to a rebuilt store, and the mount check passed without one.
- **Fix:** At format version 4 the metadata has two hashes of each node's directory, which `init` and every edit take from the
  nodes. An empty directory without a record is compared with them.
- **Rejected:** Refusing every unrecorded empty directory stopped the recovery of disks that were lost together with the store.
- **Tests:** `metadata_replaces_a_missing_directory_record`, and the script of this name.
- **Cost:** 20 bytes of metadata per node. It protects only after `finalize-upgrade`.
