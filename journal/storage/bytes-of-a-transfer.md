# Where the bytes of a transfer go

## Problem

`transfers-full-rate --rate 400000 --duration-s 8` completed 0.55 to 0.85 times the calls of 0.6.0. The first seconds were equal, and then the rate collapsed.
The suspects were the larger entries of the ledgers, the scan index, and the wait of credits for their group's next entry.

## Method

[A patch](../experiments/storage-job-trace.patch) logs each storage job with its duration, its CPU time and its written bytes, to the directory in `CK_TRACE`.
All runs are on a 32-core virtual machine that ran nothing else, with 16 nodes on one disk and no LTO. None had a violation. A star marks a run with at least 2% of steal.

## Causes

1. **The disk takes 1.6 to 2.2 GB/s for about 11 GB, and then 0.6 to 0.9 GB/s,** with flushes of 100 to 800 ms. The run has about 4.8 million calls with its warm-up, so above about 3,000 bytes per call it ends in that state.
   0.6.0 reaches it too, a second or two later. On tmpfs the same build held 351,000 calls/s in every second. So the checkpoints stalled nothing: they only began at about that time.
2. **Background jobs took one step of 256 KiB per iteration of the event loop,** which takes 10 to 20 ms at saturation. And new WAL files shared the rate of checkpoints, although they need twice the append rate by themselves.
   So checkpoints wrote 170 of the 430 MB/s that they needed, and no WAL file was recycled. The WAL outran its prepared files, and each flush first formatted its own pages, with a flush of its own.
3. **The ledgers had added 135 bytes to a transfer,** and each byte was written six times, or ten while the WAL grew.

The scan index has no part in it. No group of this workload reaches the 4 MiB from which it starts, and all rewrites together took 0.3 s of CPU time.

## Bytes per call

For both replicas, in the whole run with its warm-up, and without the last checkpoint:

| Job | Before, on tmpfs | Now | The least |
|---|---|---|---|
| WAL flushes | 2,380 | 1,030 | 960: two replicas of 480 bytes |
| Formatting of new WAL files | 1,050 | 450 | 0, once files are recycled |
| Segments, key directories and key runs | 1,320 | 1,070 | 900 for segments |
| Manifests, most of it outboxes | 210 | 190 | |
| Merges | 0 | 0 | They start after 12 checkpoints. |
| Sum | 4,960 | 2,740 | 1,860 |

Before, on the disk, the measured seconds had 6,500, because the WAL never stopped growing. They now have 2,520.

## Each change by itself

Single runs. Each row adds to the one above.

| Change | Calls/s | The worst second | Bytes per call |
|---|---|---|---|
| 0.6.0 | 257,000 | 38,000 | 4,390 |
| f531ad97 | 163,000 | 5,000 | 6,480 |
| A late step makes up for its delay, and WAL files have their own rate | 158,000 | 6,000 | 6,250 |
| Entries have their payer and reference once, and WAL files half the size | 341,000 | 332,000 | 3,440 |
| [Parity](wal-parity.md) | 365,000, 261,000* | 349,000, 247,000* | 2,520, 2,810* |

**The scheduler by itself gains nothing at saturation.** It ends the formatting on the commit path: flushes wrote 830 instead of 1,300 MB/s, and took 9 instead of 30 ms until the disk slowed down. At 150,000 calls/s it saved 1,050 of 5,760 bytes*.
The fourth row is from a later series on another host, so its step is partly that host's disk.

| Not kept | Result |
|---|---|
| Half of the WAL's bytes with a switch, before the other changes | 289,000 and 166,000 calls/s. Formatting was then the largest writer. |
| Direct I/O for segments | 176,000. Lookups then read the saturated disk. |
| Checkpoints of 32 MiB instead of 64 | 304,000*, and 2,600 bytes. It saves a third of the formatting, and adds as much in manifests. |
| A class of their own for all WAL files | It changed the timing of every simulation, and five scripts failed. Only files above 1 MiB have it. |

Checkpoints need no further smoothing. Each is paced over most of its interval, and no second of the runs without steal differs by over 10% from their mean.

## Against 0.6.0

25764185, which also has other changes of the same days, alternately with 5ea4e595. No run had 1% of steal.

| Workload | Measure | 0.6.0 | Now | Ratio | Target |
|---|---|---|---|---|---|
| `transfers-full-rate --rate 400000 --duration-s 8` | 1,000 calls/s | 255, 262, 273 | 375, 408, 396 | 1.45 to 1.56 | 1.6: missed |
| | The worst second | 30, 81, 97 | 358, 394, 374 | | |
| | Bytes per call | 4,440, 4,220, 4,120 | 2,570, 2,520, 2,550 | 0.6 | |
| `peak-payments --rate 1200000 --duration-s 8`, one run | 1,000 calls/s | 632 | 700 | 1.11 | 1.4: missed |
| | Bytes per call | 2,060 | 1,140 | 0.55 | |
| `transfers-node-shape --duration-s 6`, one run | Bytes per call | 22,200 | 20,900 | 0.94 | 0.85: missed |

**The gain is that the rate lasts.** Before its disk slows down, 0.6.0 completes about 380,000 calls/s too. In overload, credits lag by seconds in both versions.

| Target | Roofline |
|---|---|
| Saturated transfers | A call takes 55 µs in the nodes and 15 in the load generator, so the 29.5 busy cores complete 420,000/s, and the load offers 436,000. The disk takes 1.0 GB/s, which is still above its sustained rate on these hosts. |
| Saturated payments | The eight shard threads are 94% busy, and the load generator takes as much CPU time as the nodes. The target needs 8 instead of 10.7 µs on the shard's thread, and 33 instead of 39 in all. |
| Bytes at 250 calls/s per node | A call has 1.75 flushes, each of at least two pages: 14,300 bytes. They take 16,800, since every sixth crosses a page boundary. The rest formats a WAL that still grows. [Padding](../node/commit-path.md#each-change-by-itself) would reach about 0.87. |

**The p99 of a healthy `transfers-full-rate` has another cause, which is not removed.** It was 308 ms with a median of 51, in one run, and no second had under 190. A flush took 0.95 ms on average, replication 13 ms, and an append 70 ms at its node.
The event loops were about 90% busy: at 150,000/s a call takes 105 to 120 µs instead of 55, because batches are small. So that rate fills the machine, although it is 40% of the saturated one. The queue in which an append spends the other 55 ms was not found.
Without pinning and the affinity rule the median was 58* instead of 73*, and on tmpfs 10*.

## Entries

A transfer with a receipt had its idempotency key four times and its payer three times. Now the header has the debit: timestamp, payer and key. A record whose key or debit equals it has a flag instead.
With a receipt of 128 bytes, the entry of the debit shrinks by about 110 of its 380 bytes. A payment whose receipt has its idempotency key saves that key.

| Option | Why not |
|---|---|
| A marker that each reader expands | Compaction, the scan index, restores and backups all re-encode entries. Each would have to remember it. |
| Compression of segments | An estimated 1.5 µs per entry and replica on a machine that lacks CPU time, and the WAL gains nothing. |
| Shorter rows | Their hashes of 16 bytes stand for the keys, and all rows together are a tenth of the bytes. |

The parser resolves each reference to a slice of the header, so a `RecordRef` is complete and nothing is allocated. The encoder shares whatever equals the header, and writes everything out for a header without its key.
So a compaction that drops an expired key can enlarge an entry, by at most the debits of its local credits. An outbox record has its debit as an attribute, because its value must be contiguous.

Instructions per transfer, by Callgrind as in [the account rules](../ledger/account-rules.md#cost). The last row includes other changes of the same days.

| | Both shards | With the storage jobs and the harness |
|---|---|---|
| e86e4581, before the ledgers | 82,800, from that entry | 115,800 |
| f531ad97 | 85,500 | 127,800 |
| a86e2cc1 | 88,400 | 124,500 |

Copies and checksums fell, and each pass over an entry got slower. So the ledgers still cost 7%, against a budget of 5%.

## Where features meet

[Parity](wal-parity.md#where-features-meet) has its own table.

| Feature | The scheduler | The entries |
|---|---|---|
| Failover | None | Both replicas have the same bytes, and apply the same outbox. |
| One copy with a tail | Tail files are part of a checkpoint. | A tail stores entries unchanged. |
| Move or rebuild | A late step of a transfer makes up only for the part of its rate that follows the appends. | Deliveries and the state of a group are unchanged. |
| Forced recovery and repair | The same for repairs | A repair reads the same records through the API. |
| Backup and restore | None | The columns are the same, except that an outbox row has its debit in `extension` instead of `system_value`. The checksum of each restored entry proves its encoding. |
| Retention | Compactions keep up in the same way. | See above. |
| Full disk | A full disk has only small WAL files. | None |
| Access lists | None | They filter the same replies. |
| Wrong clock | Only the monotonic clock is used. | The debit has the timestamp of its entry, as before. |
| Rolling upgrade | Nothing is stored. | Only a leader at version 7 shares fields. |
