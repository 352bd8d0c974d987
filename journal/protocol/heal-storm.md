# The work after a heal

## Method

A temporary build summed, for each 100 ms, the duration of each part of the shard's loop and of each storage job, beside the latencies and the machine's counters.
All figures are single runs on a quiet 32-core machine with one disk.

## What the work was

| Workload | p99 of the first intervals after the heal (ms) | Seen then |
|---|---|---|
| `authorizations-rack-cut` | 43, 46, then 14 to 27 | Iterations of 8 ms while all groups resynchronize. Later the survivors' shards are 92% busy, and a flush takes 1.5 ms instead of 0.55. |
| `node-shape` | 17, 22, 7 | The whole catch-up takes 150 ms, and the disk writes 489 MB/s instead of 114. |
| `many-nodes` | 285 to 693 for a second | A flush takes 20 ms on average. The shared disk completes about 12,500 per second, and the load alone needs 10,000. |

At 600 nodes the benchmark needs 0.6 s to write the fault files, so a fault begins that much after its recorded start.

| Setting, on a shortened `authorizations-rack-cut` | p99 after the first 0.3 s (ms) | Paired after (s) |
|---|---|---|
| `transfer_mb_per_s = 70` | 10 to 16 | 8.9 |
| `bulk_transfer_threshold_bytes = 2048` | 12 to 16, once 24 | 3.8 |

The solo p99 of those runs was 11.7 and 10.4 ms, so no pacing can reach 8 ms while four shards carry the load.

## Changes

1. Groups that commit without the link resynchronize 16 every 4 ms, the most exposed first, and nodes start 4 ms apart.
2. Catch-up by entries starts at 1 MB/s, and doubles every 200 ms.
3. After an outage the arbiter's dial goes first, which saves the second handshake.

## What failed

The first version of change 1 skipped the follower's delayed resynchronization if its leader had been first. A simulated leader then lost its group after the rejoin: a campaign
against a failed leader does not end at that leader's messages. Now any message runs the delayed resynchronization first.

## Results

All three changes together, in a build that also has other work on the commit path. One run each.

| Catch-up p99 (ms), paired after (s) | Before | After |
|---|---|---|
| `node-shape`, shortened | 11.0, 0.15 | 6.7, 0.61 |
| `authorizations-rebuild`, shortened | 10.7, 4.1 | 8.9, 2.9. Every second after the failover is under 10 ms. |
| `authorizations-rack-cut`, the first intervals after the cut | 43, 46 | 10, 15 |
| Its whole catch-up, if each leader stays | 37.0, 2.4 | 21.2, 1.8 |
| The same with one rack | 33.7, 4.9 | 53.3, 3.9. The intervals after the hung rack had 30 to 76 ms, for an unknown reason. |
| `many-nodes` | 488, 2.8 | 345, 2.3 |

At 600 nodes the disk still saturates, so the stagger gains little there. Next to try: transfers from 2 KiB as the default, which was better in both of its runs on eight nodes but
was not run on more; deferring the survivors' segment merges, which ran during 45 to 60% of the catch-up; fewer flushes per rejoin.

## The stagger had no effect at 600 nodes

All groups had rejoined 1.4 s after the heal, although the last node should start at 2.4 s. A fenced follower that was reconciled meanwhile sent a pre-vote, and any message ends the delay.
It now waits. Single runs of an instrumented build on a quiet machine:

| `many-nodes`, with a cut of 7 s | Catch-up p99 (ms) | Mean flush in the worst 200 ms (ms) | Paired after (s) |
|---|---|---|---|
| Before | 269 | 65 | 1.9 |
| After | 95 | 8 | 3.1 |

The load needs 12,000 flushes/s when healthy and 14,000 to 16,000 on one copy, where 2,400 record writes/s (T9) take two each. The disk completes about 19,000. The heal adds about 14,000 flushes, 3.5 for each group.
In the cut a flush takes 20 to 45 ms for half a second and longer, and a failover needs several in sequence. Deferring the saves of a confirmed stamp and of the newest register would remove about 15% of the flushes.
That was not built: it helps only a shared disk, and widens the window in which a restored store goes unnoticed.
