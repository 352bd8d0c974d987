# The tail of a catch-up

## Problem

In `authorizations-rack-cut.toml`, catch-up had a p99 of 11.3 to 13.2 ms, and the second after the heal of the cut 35 to 49 ms. The second
after the pause had only 9 to 17 ms.

## Method

A temporary build summed the duration of every input, part of an iteration, storage job, probe and register batch in buckets of 50 ms,
and named the longest stage of each write over 10 ms. A script added the clients' latencies and `/proc/diskstats`. Eight nodes share one
virtual disk. This run had 0.4% of steal:

| Time since the heal (s) | Healthy | 0 to 0.15 | 0.15 to 1 | 1 to 2.2 | 2.2 to 3.5 |
|---|---|---|---|---|---|
| Payment p50 / p99 (ms) | 2.6 / 4.9 | 3.9 / 38.9 | 4.6 / 11.6 | 4.6 / 15.4 | 2.9 / 6.9 |
| Disk reads / writes (MB/s) | 25 / 283 | 346 / 221 | 221 / 493 | 197 / 536 | 45 / 314 |
| WAL flush, mean / longest (ms) | 0.6 / 5 | 0.8 / 4 | 1.0 / 5 | 1.0 / 8 | 0.6 / 5 |
| Share of the time in an iteration / longest (ms) | 60% / 1 | 50% / 4 | 57% / 5 | 66% / 5 | 62% / 4 |
| Longest probe / key lookup (ms) | - / 4 | **36 / 44** | 10 / 5 | 13 / 4 | 7 / 5 |
| Longest register batch (ms) | | 11 | 13 | 11 | 9 |

Transfers force no checkpoint, and leaders return only 5 s after the heal, so neither is involved.

## The first 50 ms

| Guess | Result |
|---|---|
| Elections. In one log, 117 solo leaders stepped down at the heal, and took 30 to 45 ms to commit again. | A real fault (below), but not this one: the run above had no step-down. |
| A delayed TCP acknowledgement, because of the 40 ms | Wrong. A key lookup, which only opens and reads a file, stalled as long as the probe. |
| The descriptor table | Right. The heal opens up to 16 connections per node. When that takes a process with threads past a power of two, Linux doubles its table and waits for an RCU grace period, and so does every other `open`, `socket` and `accept`. The shard's thread accepts the peers, outside any iteration. A script that duplicates descriptors took 26 ms for number 256, and 29 ms for 512. |

Servers now grow the table to 32,768 entries before their first thread starts.

## Elections at the heal

A follower read the register, raised its term, and then lost the CAS to its leader's fence. When the link returned, that term deposed
the leader, which needed an election and often a second fence.

| Option | Result |
|---|---|
| Spread those elections over time | Not built. Each would still stall its group for three flushes and a CAS. |
| Lower the term again after the refusal | Not built. It breaks an invariant on which the restart rules and all checkers rely. |
| Always take the witness's vote before raising the term | Not built. A competitor would need no flush while the winner needs two, so two slow disks could duel for ever. |
| **Do so only if the log ends in the current term** | Chosen. A failover has the same steps in another order. 22 exhaustive scenarios and 500,000 walks of the model found no violation. Walk 836422 later found a contested candidate that never led, which is fixed. |

## The rest of the catch-up

The shared disk is the cause: a cut of 10 s leaves 500 MB, so pairing within 3 s adds at least 200 MB/s to its writes. Most
runs of these options had 17 to 27% of steal, with a healthy p99 of 18 to 29 ms, so only their quiet seconds count.

| Option | Result |
|---|---|
| None | The first two seconds after the pause had 10.6 and 9.4 ms. |
| Steps and writes of 64 KiB instead of 256 | 8.9 and 8.2 ms, although merges ran at their full rate. With steal, pairing took 4.1 s instead of 3.1, because two staging jobs then limit the rate. So a step now shrinks only while transfers run at a low rate. |
| Compaction loses its guaranteed rate during transfers | No effect: it went on at 100 MB/s from the spare rate. Its limit now falls too. |
| Defer checkpoints as well | Not built. The WAL would grow, and each new file is filled with zeros first. |

## The order of transfers

Transfers started in the order of the followers' replies, which is by peer. So all four senders served one receiver at a time. These are single runs on
a busy machine, which show the time to pair but no latency.

| Variant | Cut of 6 s | Pause of 5 s, with a fifth of the load on one group |
|---|---|---|
| In the order of arrival | 1.5 s | 3.9, 3.7 s |
| A further transfer ignores the leader's memtable, since the follower's is empty | | 3.6 s |
| Also the largest backlog first, and further transfers before those | 1.3 s | 9.4 s. The first transfer of the hot group presumably did not halve its backlog, so the rest went by entries. |
| **Also a second transfer may be as large as the first** | | 4.5, 3.0 s |

## Result

`b6dbafd` with default settings. No run had a violation or a failed call. Latencies are p99 in ms.

| Workload | Steal (%) | Healthy | Catch-up | Its worst second | Paired after (s) |
|---|---|---|---|---|---|
| `authorizations-rack-cut`, 37 s | 9.8, 5.6, 0.5 | 11.5, 9.3, 5.2 | 20.5, 24.0, 17.2 | 25.0, 30.7, 19.3 | Cut 2.4, 2.4, 2.2. Pause 1.8, 2.1, 1.9. |
| `authorizations-long-cut`, 157 s | 1.0 | 6.6 | 15.9 | 27.2 | 16.8 |
| `authorizations-rebuild`, 20 s | 4.7, 4.8 | 8.5, 8.3 | 10.8, 10.6 | 13.1, 11.8 | 4.5, 5.4 |
| `authorizations-hot-group-pause`, 14 s | 0.4, 1.1 | 4.8, 6.4 | 10.8, 22.7 | 12.3, 26.2 | 2.3, 2.8 |

No second has 35 ms any more, but **the quiet run is worse than the 12.9 ms of the run under "Method"**, most clearly after the pause. The two did not
alternate, and other changes lie between them, such as the end of `client_poll_interval` for a few streams. The final deferral, the
variable steps and the order were not timed by themselves on a quiet machine.

The suspect is the order. Groups pair sooner, so the disk gets the same bytes in less time, and the busy ones double their WAL writes earlier. The
guaranteed rate of transfers also grows with the appends, so it rises as groups pair. That fits the long cut, which has 9 to 10 ms in its seconds 2 to 4 and
15 to 27 ms later, with 13 s to spare. A guaranteed rate that counts only the appends of groups that are behind is not built.

## The two scheduling changes make it worse

Whole runs of `authorizations-rack-cut`, alternating, with 0.1 to 1.1% of steal:

| Build | Catch-up p99 (ms) | Paired after the cut, and after the pause (s) |
|---|---|---|
| `fcda01f` | 15.7, 10.7, 12.5 | 2.3, 2.1, 2.2 and 1.9, 2.2, 2.0 |
| With `9e7a396` and `477da18` reverted | 9.6, 10.2, 8.5 | 2.7, 2.4, 2.2 and 3.05, 2.1, 2.4 |

**The revert should land, and has not.** It fails one test, `catch_up_ends_on_a_disk_that_is_always_slow`: the group pairs in time, but the test's
proof of its scenario needs 245,760 transferred bytes and gets 239,139. Replacing that test needs a second reader, and the result needs CI and the audit.
