# A node that had missed a rebuild of the store ran on a bare mount point

- **Found by** a model tester of pass 1.
- **Symptom.** It acknowledged a write below the mount, and afterwards refused its real disk.
- **Cause.** Only a running node writes its directory record to a rebuilt store, and the mount check passed without one.
- **Fix and test.** Those of [the first start after 0.2.0](bug-late-mount-at-upgrade.md). Its first version required a node record of the previous
  disk, which a rebuilt store lacks too.
- **Cost.** A disk that is lost together with the store is replaced with `--abandon-storage`.
