# 150,000 transfers per second through a rack cut

## Problem

`transfers-full-rate` failed 4 to 7% of its calls, up to 170,000 of them with an unknown outcome. Two runs of `authorizations-rack-cut` had also suggested that 0.7.0 was slower than 0.6.0 in every phase.

*Quiet* runs are on a virtual machine with 32 CPUs that ran nothing else, with `release` builds. Times are in ms, and no run had a violation. Profiles are from four nodes with the same load each, on a busy machine.

## Payments have no regression

Three alternating quiet runs of `authorizations-rack-cut --duration-s 22`, without steal and without a failed call. The earlier runs had probably lost CPU time to the host.

| Commit | p99 healthy | On one copy | In the catch-up | Node CPU (µs) |
|---|---|---|---|---|
| 0.6.0 | 15, 6.1, 6.0 | 19, 9.1, 9.7 | 27, 23, 18 | 60, 61, 61 |
| f531ad97 | 6.7, 6.8, 6.1 | 14, 11, 8.6 | 22, 27, 15 | 62, 61, 61 |

With `--client unary --rate 50000`, one run had 5.6, 6.4 and 16, at 177 µs. In all these runs, the catch-up's p99 comes from its first two or three seconds.

## Two limits

| Limit | How it showed | Roofline |
|---|---|---|
| The disk | On tmpfs, the same build had no unknown outcome. On the disk, flushes stalled from the 17th second on, and the leaders replaced their holders 11,000 to 15,000 times. | The load makes 164,000 calls/s. At 5,000 bytes each that is 820 MB/s, and the disk sustains 700. The smaller WAL and entries of format version 7 have brought that to 2,950 bytes, or 480 MB/s. |
| The shard's thread of the eight survivors | It is 100% busy from the cut until the leaderships return, while 12 CPUs are idle. | Each has 20,500 calls/s, or 49 µs for a call, its credit, its settlement and its share of another node's tails. It needs 47 to 52. |

So a survivor has nothing left for the backlog of the failover, which then lasts for the whole cut, nor for the catch-up. A commit on one copy takes about four iterations, and a p99 of 20 ms needs iterations of under 3 ms.
The healthy phase has those with half of the load per thread. **That target therefore needs about half the cost per call, or twice the nodes, and the healthy phase of 16 nodes already takes 28 of the 32 CPUs.**

| Part of a survivor's thread, before the changes | Share |
|---|---|
| Deciding and logging calls, with their prefetches | 24% |
| Lookups and entries of credits | 18% |
| Commits, and applying them to the index | 6% |
| Holding another node's tails | 8% |
| Sending credits, acknowledgements and settlements | 12% |
| Waking lookup threads | 5% |
| Expiry of holds | 3% |
| Sending frames, passes over ready groups, and the rest | 24% |

No function has over 5%. Nearly all of it is the first load of cold memory, since an iteration touches each of 500 groups.

## Changes

The host's speed varied more between two runs than most of these gain. Where no switch compared a change, its figure is a share of the thread's profile.

| Change | Reason | By itself |
|---|---|---|
| An iteration of an overloaded node takes 512 calls instead of 256, and credits wait up to 100 ms | More calls share each pass over a group, and each append to a holder. | Failed calls on tmpfs: 10,999 against 106,676. In an earlier series, 96 calls gave 216,348 against 54,406. |
| Deliveries wait 0.25 ms for each call of the last iteration, instead of 5 ms | More share an entry, and the senders' windows then limit a backlog of credits to about the normal rate. | 106,676 against 187,190 failed calls, and 4% fewer entries |
| A leader refuses an append that would time out behind its commits | It had logged every call during a stall. | Not timed by itself. With the next row and the smaller WAL, the unknown outcomes on the disk fell from 136,000 and 271,000 to 692 and 644. |
| A holder gets two of the leader's own flushes more to answer | All disks were equally slow, so each replacement only added fences. | Replacements: 0 and 436, against 11,000 and 15,000, also with the smaller WAL |
| The acknowledgement names the channel's previous credit | The source [looked that up](../ledger/copies-of-debits.md) for each credit on one copy, although the destination had just read it. | Those lookups had 2.6% of the thread, and now have under 1%. |
| The event loop wakes one lookup thread, which wakes the next | A wake-up costs 6 µs. | From 4.7% to 1.5%, with the row above |
| The lookups in flight grow with those that the last iteration has completed | 32 per iteration were 3,200 per second on any disk. | **No gain in failed calls:** 46,880 against 39,277, with and without the next row too. Without it, calls were refused for a slow disk, and 57% more deliveries were rejected. |
| Huge pages follow the heap's growth | A survivor held 890 MB, of which 450 had them. | No measurable gain. [Earlier runs](huge-pages.md) are the reason to keep it. |
| The outbox has a list of its sequences, and is searched only after a commit | Each step of a search missed the cache. | The list alone: from 4.0% to 2.7% with a backlog |
| No pass over a group for a delivery that waits, or for a flush or a probe that commits nothing | A commit on one copy took four passes. | Not measured |
| The calls of one client in an iteration share a batch, and so do all unary calls | At 1,300 calls/s per connection each came alone, so nothing was prefetched. | Not timed |
| The Rust client batches an eighth of its calls in flight, for up to 4 ms | It sent a message per call however slow the node was, for 33 µs of its own and up to 40 of the node's `client` thread. | Not timed |

Two runs of `transfers-full-rate --duration-s 29` on the disk have all these changes. **Both miss every target.**

| Commit | Steal (%) | Healthy p50, p99 | On one copy | In the catch-up | Failed calls, of 4.75 million | Unknown | Paired after (s) | Node and client CPU (µs) |
|---|---|---|---|---|---|---|---|---|
| 25764185 | 0.4 | 51, 308 | 98, 315 | 77, timeout | 35,204 | 1 | 16 | 105, 28 |
| Shortly after ec779a84 | 11 | 60, 350 | 116, 250 | 95, timeout | 96,510 | 5 | 17 | 100, 25 |

The client had taken 33 to 35 µs before its batches. In the second run, the outboxes filled during the catch-up, `OUTBOX_FULL` was the most frequent error, and the credits' p99 was up to 24 s.
**The healthy phase is not explained:** on tmpfs, its p50 and p99 are 5 to 8 and 15 to 30. On the disk, an append spends 70 ms at the node on average, of which the replication takes 13 and a flush 1.
Calls that wait for the disk read of a balance are the first suspect.

Unary calls still have a task each. Their healthy and one-copy p99 already met the target, and the catch-up's comes from the survivors' shards.

## The three clients

One process sent 10,000 transfers/s to four nodes for 4 s (`scripts/measure-clients CLIENT 10000 4 --transfers` has eight). The machine was overloaded, so only the CPU times of these single runs mean anything.

| Client | CPU per transfer (µs), with its load generator |
|---|---|
| Rust | 22 |
| Python | 32, of which 18 in the interpreter's thread, which limits a process to about 55,000/s |
| Java | 53, with the compiler and the collector of a VM that has run for about a minute |

Neither gap is closed. Java's has no profile yet.

## Not kept

| Idea | Result |
|---|---|
| A channel message each 8 ms, with four times the window | It saved one CPU of 29 while healthy. In the cut, credits then took the time of calls: 78,200 failed against 46,880. |
| Logging a channel's position under a second key while it relies on a tail | Not built. It would save the destination's lookup, but the second outage overwrites the row that the first has left. |
| The positions of all channels in memory | Not built: 64 MB on a dense node, and a cache miss per credit on both replicas of a healthy group. |
| Parking an append behind slow commits, instead of refusing it | Not built. It would be logged with even less time left. |
| mimalloc in the Python module | Not built. glibc's allocator has a quarter of that process's profile, but mimalloc takes locks that no handler resets after `fork`. |

## What it costs

- **On a saturated node, credits wait instead of calls failing.** Their p99 was 11 to 19 s through the cut and the catch-up, against 8 to 13 on tmpfs before. In a longer overload the outboxes fill, and transfers get `OUTBOX_FULL`.
- A client with over 16 calls in flight on one node adds up to an eighth to their latency, also if distance is its cause.
- A commit that stalls for longer than the calls' timeout still leaves those of its first third unknown.
- The destination's lookup of its old position, and the copies of debits, remain of what 0.6.0 added on one copy.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The stall that refuses appends counts only from the end of the last election or fence, and from `fence_timeout` on. A caller that can be forwarded gets `UNAVAILABLE`, and looks for a successor. A repeated delivery names no previous credit. Simulation tests. |
| One copy with a tail | A wait for the witness alone refuses nothing. A flush that skips its pass still updates the status of the stall. The simulator checks the predecessor of each copy of a debit. |
| A move or rebuild | A leader with a stream to a follower or learner skips no pass. |
| A forced recovery and its repair | The previous credit is named only if neither end has had a recovery, and its row is readable and not in doubt. Seeds with `--transfers`. |
| Backup and restore | After a restore, only a credit of the new generation is named. Seals and restore steps are never refused. |
| Retention | Trims and cursors are never refused. The repair cursor and the copies are logged as before. |
| A full disk | Deliveries are admitted after their wait, as before. |
| Access lists | Nothing changes: calls are authorized before their queue. |
| A wrong clock | All waits use the monotonic clock. |
| The rolling upgrade | The acknowledgement's field needs format version 7, before which no delivery waits. A unit test has version 6. |

Of `--transfers --seed 41000 --count 1200`, the seeds 41064, 41207, 42044 and 42179 of 37e061a1 did not pair within the bound. All four have small disks, and none was run without these changes. No seed broke another property.
