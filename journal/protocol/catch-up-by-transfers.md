# Catch-up by transfers

## Problem

After a rack cut, the p99 of payments was 20 to 25 ms until the groups were paired. The suspect was the shard's thread, which
parses and indexes every entry.

## Method

A temporary build recorded the duration of every input, loop iteration and storage job. A script added `/proc/diskstats` and each
thread's time on a CPU and in the run queue. The load is that of `authorizations-rack-cut.toml` with 2 million accounts, no preload
and only its cut of 10 s. Eight nodes shared one virtual disk of a 32-core machine that ran nothing else.

| | Healthy | Catch-up by entries | Catch-up by transfers |
|---|---|---|---|
| The shard's thread is in an iteration | 72% | 67 to 71% | 58 to 61% |
| Flush, p50 / p99 (ms) | 0.5 / 2.7 | 1.1 to 2.6 / 4.5 to 8.9 | 0.8 to 1.3 / 2.8 to 5.3 |
| Disk reads (MB/s) | 8 | 260 to 490 | 170 to 190 |
| Disk writes (MB/s) | 340 | 650 to 850 | 450 to 510 |

The suspicion was wrong: the disk was saturated. For 170 MB/s of backlog, the leaders read up to three times as much, because
read-ahead fetched the segments of other groups from shared files. The followers wrote each byte to the WAL and again in a checkpoint, and
filled new WAL files with zeros. One cause was on the shard's thread: the benchmark polls the status while groups are unpaired, and each
request took 1.5 to 8 ms, as an operator's would.

## Options

Each figure is one run. Those marked * had 5 to 14% of steal, which alone raises the healthy p99 above 10 ms.

| Variant | Catch-up p99 (ms) | Paired after (s) |
|---|---|---|
| Starting point | 58, 103* | 3.9, 4.8 |
| No transfers at all | 40 | 4.7 |
| The status in 32 slices, and the scheduler of `io-scheduler.md` | 28, 28 | 3.1, 3.3 |
| The same at half the entry rate | 27 | 5.5 |
| The same with transfers from 8 KiB, eight at a time, up to the checkpoint | 19* | 6.7 |
| **Transfers up to the applied index, 128 at a time, staged together, without read-ahead** | 14.8* | 2.7 |
| The same without the scheduler's fixed target of 1.5 ms | 10.5* | 2.9 |
| The same with steps of 64 KiB and chunks of 256 KiB | 9.2 | 2.7 |

The three groups of rows ran on different machines of one kind, and each group's build also has other changes. The last three rows
differ by less than their noise. Chunks stay at 1 MiB, because a group has one in flight, and a long round trip would limit it.

| Other scenarios, one run each | Before: p99, worst second, paired | After |
|---|---|---|
| `authorizations-rack-cut.toml` itself | 20 to 25 ms, 3.2 to 3.5 s (0.2.0) | 10.4 ms, 37 ms, 2.3 and 2.6 s |
| A wiped node with 340 MB, until 17 s after it was paired | 13.6 ms, 18 ms, 9.8 s | 7.4 ms, 9 ms, 2.8 s |
| A group with a fifth of the load, and one rack paused for 5 s | 12.3 ms, 14 ms, 6.1 s | 10.0 ms, 11 ms, 2.8 s |
| A cut of 50 s | | 10.0 ms, 15 ms, 10.0 s |

## What transfers needed before they could be the normal path

- **The memtable.** A snapshot ended at the checkpoint, which left a third of the backlog to entries.
- **The key cache and the filters.** An installed replica had neither, and would have read the disk for every payment once it led.
  A download now takes over the replica's cache ID, so the cache is never ahead of a log that can be read.
- **No return from entries.** A further transfer must be at most half of the last one. Entries shrank the backlog until that held, and
  the transfer then repeated all that the follower had in its memtable. With the lower threshold, 35 of 80 simulated catch-ups missed their 15 s.
- **A small backlog in a large memtable** still goes by entries, for the same reason. That is the usual case at 250 writes/s per node.
