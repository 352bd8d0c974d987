# An archive whose entries are only in the WAL keeps trims from freeing a full disk

- **Found by:** a model tester of pass 3.
- **Symptom:** Another program fills a disk, and a forced recovery then archives a replica with 40 MB since its checkpoint. The trim of
  another group frees nothing, and the node's groups stay on one copy. Nothing is lost.
- **Cause:** One job writes all those entries to segments, which exceeds the reserve file. Until then each manifest holds them twice, so none fits.
- **Fix:** While those entries are unwritten and space is short, manifests keep the replica from before the archiving, and checkpoints wait.
  A replay then archives it again, as after any crash before that manifest. A first version ended this as soon as the disk had room. A manifest
  then took the entries during the job's retry delay, and filled the disk again.
- **Tests:** `trim_frees_a_full_disk_beside_an_archive_that_is_only_in_the_wal`, and the reproduction of this name.
- **What remains:** The manifest still takes the entries if the WAL is damaged, if the group's new replica has data files, or if a checkpoint that
  was being written at the archiving ends first. A trim of records that are only in the WAL frees nothing until the archive is written or deleted.
