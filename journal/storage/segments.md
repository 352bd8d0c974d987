# Segments, trimming and the manifest

## Problem

The user has 13 groups of 20 GB on a node, and a test machine has 1,000 to 10,000 small ones. A file and a flush for
each group and checkpoint would swamp the second. One shared log would make scans, trims and catch-up of the first read
everything. Memory and restart time must not depend on the data.

## Options

| Option | Why not |
|---|---|
| Keep WAL files as the data | See [wal.md](wal.md): at most 0.3 ms at 750,000 writes/s, and no locality. |
| Shared files, and merge only their indexes | No second copy, but a trim of one group frees nothing without hole punching, and freeing blocks is what delays flushes ([background-io.md](background-io.md)). Not built. |
| Extents in shared files, merged once they are many or large enough (chosen) | Costs one or two more writes of each record. |

One checkpoint writes two files for all small groups. A segment of 4 MiB or more gets its own file.

## Consequences that shaped the rest

- **The key index maps to offsets, not to file positions.** So merges, moves and repairs never touch it.
- **A trim is log compaction.** Latest records stay in segments, at their offsets, as entries with gaps. There is no
  second format for them, and transfers, the scrub and index rebuilds need no special case.
- **A tombstone can go only with every older record of its key.** Only a pass from the start of the log drops them, and
  such a pass runs once the trimmed records reach half the retained ones, which bounds its cost.
- **Groups are captured 32 at a time**, each at its own WAL sequence, so that no poll of the shard walks 10,000 groups.
  The manifest waits until the WAL is durable past every capture. Without that wait, the seeded test fails at seed 0.
- **The manifest was rewritten whole** until version 3 ([background-cost.md](background-cost.md)). A log of edits would write less, but needs its own compaction and recovery. To
  check that this holds at 267 GB (about 30,000 segments), `storage_bench --segment-bytes 32768 scale` made 32,880
  segments out of 1.1 GB, on tmpfs: the restart took 108 ms, and peak memory was 318 MB against 332 MB with 120 segments.

## Can the tests fail?

Twelve rules were broken in turn: no flush of the WAL, of a data file, of the directory or at recovery; a manifest
before the WAL; recycling before the manifest; deleting a running job's files; dropping tombstones in any run merge or
in a partial compaction; keeping a lookup's result across a checkpoint; not invalidating the cache at a checkpoint; and
continuing a transfer from any prefix. The 100 seeds of CI caught eleven. The partial compaction needs more retained
records than the seeds produce, and now has a test of its own.

## Retention

One node of `storage_bench flush --retained-records 1000` ran for 6 minutes at 37,500 appends/s. From the second minute
on, its directory stayed at 603 to 619 MB and its memory at 145 to 168 MB. It wrote 56 MB/s, which is 4.7 times the
keys and values. A pass over the retained records can cost two rewritten records for each trimmed one, and is the
first thing to make cheaper. [retention-cost.md](retention-cost.md) does that, and changes the rule for such a pass.
