# An archive whose entries are only in the WAL keeps trims from freeing a full disk

- **Found by:** a model tester of pass 3.
- **Symptom:** Another program fills a disk, and a forced recovery then archives a replica with 40 MB since its checkpoint. The trim of
  another group frees nothing, and the node's groups stay on one copy. Nothing is lost.
- **Cause:** One job writes all those entries to segments, which exceeds the reserve file. Until then each manifest holds them twice, so none fits.
- **Failed attempt:** `d7c77633` and `0942f822` let a replay archive the replica again, and delayed all checkpoints. That caused
  [small-archive-blocks-wal-trim](small-archive-blocks-wal-trim.md), which is as bad.
- **Fix:** At format version 5, the manifest names the write sequences and indexes of those entries, and recovery takes them from the WAL.
  Checkpoints and manifests go on. Only the start of the WAL waits, and the files that this keeps count as freed by the archive's
  job, so a small archive gets the reserve file.
- **What remains:** Version 4. And an archive that fits nowhere keeps trimmed records that are only in the WAL.
- **Tests:** `unwritten_archive_blocks_no_trim_and_survives_a_crash_at_any_operation`, which covers both bugs,
  `archives_survive_random_crashes_on_a_disk_that_is_often_full`, and the reproduction of this name.
