# Batches and a WAL in the CAS service

## Problem

Each request was a Raft entry or a round of heartbeats, each flush a B-tree transaction, and the whole store was written every 2,000 entries.
600 idle nodes made each process write 11 MB/s.

## Choices

| Question | Option | Verdict |
|---|---|---|
| Batches | A new kind of entry | Not needed. Concatenated operations are a valid entry of 0.4.0, so no message changed. Only the size limit of a reply moved out of the state machine. |
| Log | Replace redb | Needs its own snapshot files and a migration. Instead the WAL is a redo log in front of redb, and the switch is one transaction. |
| Checkpoints | In the writer thread | It would stall on a snapshot. Two files alternate, and a thread copies the other one. |
| Idle writes | Direct I/O of 512 B | Depends on the device, and a torn sector can damage its neighbours. |
| | **Periodic writes wait up to 20 ms** | One block of 4 KiB per write would still be 2.4 MB/s. Any other write ends the wait. |
| Switch of the format | A step in `finalize-upgrade`, `init`, `migrate` and `rebuild-store` | Instead the first deferrable write does it, which only nodes of format version 5 send. That covers all four, and a process that is down. |
| Reads | A leader lease | It would rest on clocks. |

## Result

`measure_records` with 2,000 connections for 3 s, three alternating runs on a quiet machine whose one disk all processes share.

| Measurement | Before (`5f78449c`) | After (`7411153f`) |
|---|---|---|
| 100,000 writes/s, p50 | 4.4, 3.8, 4.3 ms | 2.8, 3.2, 2.9 ms |
| Their p99 | 14.3, 11.6, 12.9 ms | **19.9, 21.8, 24.7 ms** |
| Reads answered of 200,000/s | 162,000 to 174,000 | 182,000 to 191,000 |
| Disk writes of a process for 600 periodic writes/s | About 20 MB/s, in one run on a busy machine | 0.40 MB/s, while the WAL still grows |

**The p99 is worse, and misses the target of 10 ms.** The cause is not known. The suspects are the flush of a checkpoint on the shared disk, the growth of the WAL, which
dominates so short a run, and snapshots for a follower that lags by 200 entries. The default budget of 100,000 calls/s is within the measured rate.

Later runs with several steps showed that this p99 is the start of the measurement. On a quiet machine:

| Run | p99 of successive steps of 3 s (ms) |
|---|---|
| Two runs on the disk | 12.7, 4.8, 4.8 and 22.0, 5.0, 4.9 |
| On tmpfs | 21.9, 3.5 |
| A noisier host | 35.6, 7.4, and then 29.1 for a new client process on the same service |
| That host, one step of 30 s | 10.04 |

So it is none of the three suspects. It follows new connections or a new client process, and we did not separate those two. The first seconds have three times the page faults.

Only this table was measured with the WAL. At `7411153f` a wrapper of a node's store did not forward deferrable writes, and the trait's default method hid that.
So no real cluster deferred a write or switched the format. No test had used a node, and an outside check found it.
