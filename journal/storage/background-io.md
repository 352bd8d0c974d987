# Pacing background I/O

## Problem

At the baseline, p99 of payments.toml varied from 4.5 to 8.4 ms between runs, and single seconds were much worse.
`storage_bench flush` reproduces it without network and consensus: 8 nodes with 1,000 groups and 37,500 appends/s each,
on one virtual disk of an idle 32-core machine. It reports the time from an append to its durability.

## Options, each by itself

Three runs of 10 s each. The starting point wrote 256 KiB at a time with direct I/O, at 64 MiB/s or three times the
append rate. The variants were temporary switches.

| Variant | p99 (ms) | Worst second's p99 (ms) |
|---|---|---|
| Starting point | 8.7, 2.5, 3.0 | 44.8, 9.4, 7.4 |
| No pacing | 8.0, 9.4, 8.5 | 15.3, 15.5, 21.4 |
| Buffered writes, one flush at the end | 20.8, 35.9, 30.8 | 38.8, 62.9, 55.1 |
| Writes of 64 KiB | 4.6, 4.4, 4.7 | 7.5, 9.8, 7.8 |
| Writes of 1 MiB | 3.6, 3.8, 5.3 | 8.3, 13.1, 21.8 |
| Slower: 12 MiB/s or twice the append rate | 2.7, 2.7, 2.2 | 4.3, 5.1, 4.9 |
| No file is deleted | 2.1, 2.6, 2.4 | 3.0, 3.6, 3.3 |
| 64 KiB, slower, and no deletion | 2.2, 2.2, 2.2 | 2.9, 2.8, 2.5 |
| No checkpoint, so the WAL keeps growing | 7.9, 2.4, 3.0 | 12.9, 3.0, 4.0 |
| **Chosen** (below) | **1.7, 1.6, 1.8** | **2.0, 1.9, 2.6** |

The first guess was the size of the writes, and it was wrong: smaller ones cost more requests, and made things worse.
The largest single cause was deletion. The file system discards freed blocks at once, and deleting a WAL file of a few
MB took up to 14 ms, during which flushes waited.

## Choice

- Checkpoints run at 1.5 times the append rate of the last 100 ms, and faster only while the memtable grows. A running
  job follows changes of the rate. Thresholds are jittered, so that nodes on one disk do not checkpoint in step.
- WAL files are never deleted. Data files and the previous manifest are truncated in paced steps of 512 KiB.
- New segments are written through the page cache, with `sync_file_range` after each 256 KiB. The device sees the same
  pattern as with direct I/O, and recent data is read from memory. On mixed.toml (three runs each), append p99 was
  5.9, 5.7 and 5.3 ms against 6.2, 6.3 and 6.1 ms with direct I/O, and Get p99 4.8, 4.7 and 4.3 ms against 5.0, 4.9 and
  4.7 ms. Bulk catch-up keeps direct I/O, since it would flush the whole cache.

## What is left

The maximum stays at 20 to 60 ms in every variant, while no disk call takes more than 15 ms. On this virtual machine the
first touch of memory costs 3.6 µs per 4 KiB, and one transparent huge page took up to 8 ms in a separate test. The
memtable is the main user of fresh memory. [bulk-catch-up.md](../protocol/bulk-catch-up.md) has the allocator settings that were tried.
