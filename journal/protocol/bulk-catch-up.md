# Bulk catch-up and its pace

## Problem

Every second of catch-up is a second on one copy, and every byte of it competes with WAL flushes. An emptied node must
rebuild at 300 MB/s. After a rack cut of 10 s, each node lacks only 56 MB, and p99 should stay below 10 ms.

## Protocol

Shipping files was the first idea. It does not fit: small groups share files, and the key hash is secret to each
directory. So the receiver pulls ranges of entries by index, and builds its own segments and key runs from them.

- Resuming needs only an index, also after a restart or from another sender.
- A repair is the same download for one segment's range.
- The receiver's rate limit and buffer bound all its peers together.
- The cost is CPU for parsing and hashing. Storage alone still received 341 and 395 MB/s on a busy machine.

The snapshot ends at the sender's last checkpoint, so no memtable is shipped. Compaction of the group waits for the
transfer and for 30 s after the last read. Otherwise the entries after a snapshot could be gone before they are sent.

## Rate

A fixed 400 MiB/s suits a rebuild and is needlessly harsh after a short cut. The rate now starts at 64 MiB/s, rises to
512 MiB/s within 1.5 s while WAL flushes take less than 4 ms, and falls by a quarter when they take longer. The
controller was not measured against the fixed rate by itself.

`scripts/measure-storage` empties one of two nodes that share a disk, under 37,500 appends/s:

| Machine | Data | Rebuild | Worst p99 of a second |
|---|---|---|---|
| Otherwise idle, on a contended host | 12.1 GB | 37.3 s, 326 MB/s | 26.7 ms |
| Load average 90 | 10.8 GB | 68.9 s, 157 MB/s | 101 ms |

At 326 MB/s, 267 GB take 14 minutes.

## After a rack cut

rack-cut.toml with the cut moved to second 2, three runs each. The p99 is that of each of the seconds after the heal.

| Entry rate | Bulk path | Paired after (s) | p99 of the first second (ms) | Worst p99 of the next two (ms) |
|---|---|---|---|---|
| 64 MiB/s | From 1 MiB | 1.9, 1.6, 2.5 | 41, 19, 23 | 63, 12, 148 |
| 25 MB/s | Not reached | 3.7, 3.8, 3.8 | 27, 48, 46 | 7.7, 11.0, 7.8 |
| 30 MB/s (chosen) * | From 1 MiB | 3.2, 2.8, 3.2 | 41, 13, 24 | 30, 8.8, 29 |
| 30 MB/s, allocator without purging and huge pages * | Not reached | 3.7, 3.7, 3.4 | 27, 38, 23 | 38, 51, 39 |

\* The virtual CPUs waited 97 to 153 s for their host in each pair of these runs, against less than 5 s in the first two
rows. Even healthy seconds reached 33 ms. These rows show the time to pair, and say little about p99.

The slower rate meets the 5 s and calms the later seconds. The bulk path stays on from 1 MiB: nothing showed that it
hurts, and without it a rack that was down for ten minutes would need two minutes instead of about ten seconds
(computed, not measured).

**The target of 10 ms in every second is missed.** The first second is 13 to 48 ms at every rate, so bandwidth is not
its cause. The suspects, neither confirmed, are the resynchronization of 1,000 groups per node at once, and the first
touch of fresh memtable memory on the returning nodes. The allocator settings did not remove it.
Both suspects were wrong: [tail-latency.md](../node/tail-latency.md) has the causes, and the target is met since.
