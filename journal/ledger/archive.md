# Statements from the archive

## Problem

At a constant peak the disks hold 11 days, and the law asks for five years. The documented query read 12% of a backup for 13 rows, because a log file has 10 s of 500 groups in the order of their logs.

## Options

Only the choices were built.

| Question | Options | Choice |
|---|---|---|
| The rows | Commands would be stored once for each key, in 34 columns. Only keyed records would lose declines and rejected credits at a `prune`. | Each record once, as `History` returns it. So the offsets prove that a file is complete. |
| Sorting | Sorted runs of a partition give a statement 900 files per day. A merge by key gives one file, but no range of offsets. | Each group's commands wait in a scratch file, and up to 192 MiB are sorted in memory. A busier day has several files. |
| Finding a key | Parquet's footer takes about 500 bytes per row group, and has no checksums. | A table of about 50 bytes per row group, before the footer. The index has its position and checksum. |
| The index | A document that is overwritten can move back under two processes, after `prune` has trusted it. One list grows with the square of the files. | Numbered documents that are only created. After 64 files the next one refers to its predecessor. Nothing is deleted, so Object Lock works. |
| Where the cluster takes over | A time fails if records with equal times are on both sides of a trim. | An offset. A statement takes the archive's last one, so retention cannot overtake it. |
| Whether two sources are one log | Offsets are reused after a recovery and a restore, and repeated payments can even give the same count. | The same cluster and generation, or else an equal record in both. |

The commands need the cluster. gRPC and the libraries do not read the archive. A query in SQL must follow the index, because files can have replaced records.

## Measurements

Single runs of `scripts/measure-restore`, with 32 groups and one file each. The first two are from a quiet machine.

| Archive | Rows | Read | Share | Time, cold | Compaction |
|---|---|---|---|---|---|
| 446 MB | 5 | 39 kB | 0.0088% | 0.07 s | 264 MB/s in 1,205 MiB |
| 4,384 MB | 38 | 123 kB | 0.0028% | 0.08 s | Its line was cut off by a timeout. |
| 5,027 MB | 41 | 132 kB | 0.0026% | 0.06 s | 39 MB/s in 1,188 MiB, at a load of over 100 |

The archive is about as large as its log files. Years exist only in unit tests, with 300 days.

## What failed

A new series [removed records that it never copied again](../bugs/backup/archive-drops-records-of-interrupted-series.md). The simulator missed it, because it accepts a gap wherever the group is trimmed.

## Where features meet

| Feature | Effect | Test |
|---|---|---|
| Failover | The compaction needs no cluster. A read compares the generation of both parts. | The simulator's backups, in a third of the seeds |
| One copy with a tail | The log files have only protected entries. | The same |
| Move or rebuild | None | The same |
| Forced recovery and repair | A read fails until the next compaction has removed the lost records. | `archive_drops_the_records_…` |
| Backup and restore | The old backup continues the new one, without what the restore has lost. | `restored_cluster_continues_…`, and the fixtures of 0.5.0 and 0.6.0 |
| Retention | A trim past the archive is an error. `prune` waits for the compaction. | `trim_changes_no_result_…`, `prune_keeps_the_log_files_…` |
| Full disk | A failed write commits nothing. | The simulator's store fails writes. A full scratch directory is not tested. |
| Access lists | None applies to the files, so their reader sees every payer. | Not tested |
| Wrong clock | A time over a day ahead does not stop a group. | `time_far_ahead_…` |
| Rolling upgrade | No call changes. 0.6.0 ignores the archive, so its `prune` can leave a gap. | Not tested with 0.6.0 running |
