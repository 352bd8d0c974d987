# The stall of a takeover

[One claim](takeover-claim.md) has replaced the preparation and the rule for busy nodes in 0.6.0.

The failover to one rack had raised the stall of `authorizations-rack-cut` from 99 to 260 ms. A temporary build counted events, calls and the time of each part of the loop for each 10 ms.
Figures are single runs of that build on a quiet 32-core machine, without LTO, and with shortened workloads. Its solo and catch-up p99 are about twice those of a release build.

## The timeline

Times in ms from the fault: the first, the median and the last of 2,000 groups.

| Step | One rack, before | One rack, prepared | Each leader stays | The same, and a rack hangs |
|---|---|---|---|---|
| Reads of the followers | 70, 80, 80 | 40, 50, 50 | | 80, 90, 110 |
| Own fences start | 50 | 50 | 50, 60, 60 | 50 |
| Own fences succeed | 60 to 80 | 80 to 90 | 70, 90, 100 | From 70 |
| Elected | 80, 100, 110 | 80, 100, 110 | | 100, 110, 260 |
| The last fence succeeds | 160 | 160 | 100 | 270 |
| Redirected calls are admitted | From 160 | From 160 | | From 120 |
| Stall | 218 | 262 | 102 | 239 |
| The backlog has drained | 330 | After 350 | 150 | About 290 |

A payment takes 16 µs of a survivor's shard thread, so new calls alone take 60% of it. The surviving rack completes 210,000 payments/s against 150,000 that arrive, and each ms of outage
needs 2.5 to drain. The takeover itself adds an estimated 50 to 85 ms of that thread, in iterations of up to 28 ms. The CAS service needs about 25 ms for 4,000 writes.
So with 50 ms of detection, one rack cannot stall for much less than 150 ms here. Only cheaper payments or several shards per node change that. With each leader staying, the floor is about 80.

## Changes

| Change | Alone |
|---|---|
| A busy node without transfers and without forwarding clients keeps its leaders. It takes the other groups only if a sample of registers shows no fence. | Stall of the cut from 218 to 102 ms, paired after 1.3 s instead of 2.6. **It does nothing for a cluster with transfers.** |
| The preferred rack's followers read their registers 10 ms before the detection, in three growing rounds. If each takes under 50 ms, the votes leave with the fences. | With one rack forced: 221 and 207 ms, against 243 and 266. An earlier pair showed no gain. With flushes of 40 ms, one rack wins every simulated group. |
| The client resends the oldest calls first. | 242 ms without it, one run. |

The threshold of 10,000 calls/s stands for the utilization of the shard's thread, which the shard does not know. Nodes may disagree on it. That is safe, and both nodes of a group with a transfer always aim at one rack.

## Results

A build without instrumentation and without LTO, on the quiet machine, in ms. No call failed.

| Workload | Stall | Solo p99 | Catch-up p99 | Paired after (s) |
|---|---|---|---|---|
| `authorizations-rack-cut`, two runs, the first with 1.2% of steal | 90, 103. The hung rack: 252, 243 | 8.9, 7.3 | 19.6, 16.3 | 1.9, 1.7 |
| `authorizations-long-cut`, with a cut of 45 s | 99 | 8.4 | 12.5 | 7.3 |
| `authorizations-rebuild` | 153 | 18.0 | 13.0 | 4.3 |
| `many-nodes`, with a cut of 7 s. It ended split. | 1,078 | 36 | 92 | 3.4 |

The hung rack had stalled for 208 ms with LTO. Its groups now wait for the sample of registers, from 75 ms on.
With its nodes at the lowest priority, `many-nodes` had a catch-up p99 of 491 ms, and 239 warnings about replaced holders instead of none.

`peak-payments` (400,000/s for 15 s) suspected no peer and acknowledged nothing on one copy, also while real-time processes took 5% of each CPU in bursts of 2 to 30 ms. One run each.

## What failed

| Idea | Result |
|---|---|
| Every leader fences first, and the leadership then moves to one rack | Impossible. After the fence only that leader can be elected, and its entries cannot cross the cut. |
| Reads from 20 ms of silence on | A rack that paused for 35 ms caused register calls, which the test of CPU steal forbids. |
| A first round of 8 reads on every node | Too many calls on a flapping link with a slow witness. It is now a 64th of the followers, and a witness that is known to be slow gets none. |
| The other rack prepares too | On slow disks its votes, which need no flush, overtook the preferred rack's fences, and won 13% of the groups. Its followers with a call still won 6%, so they now wait up to 50 ms for its fences. |
| `now < observed_at + limit` for the age of the read | The model's clock is at its maximum, so it never skipped a read. Only the mutation showed that. |
| One CAS for the vote and the fence | Not built. The fence needs a durable entry of the new term, and a term that is raised in vain deposes the winner. |
| `client_poll_interval = 0`, with resynchronizations five times slower | No lower catch-up p99. |
| Transfers from 2 KiB | Flushes in the catch-up took 1.1 ms instead of 1.8, but p99 was no lower: the survivors' shards are 92% busy either way. |

## The whole workload

Commit 25b716c5 with LTO and default settings, alternating with 0.4.0 on the benchmark machine. Latencies are p99 in ms. No run had a violation or a failed call.

| `authorizations-rack-cut` | 0.4.0 | 25b716c5 |
|---|---|---|
| CPU steal (%) | 4.7, 0.2, 0.1 | 10.0, 0.4, 0.4 |
| Healthy | 12.2, 7.1, 7.2 | 33.7, 6.8, 8.2 |
| One copy | 32.9, 17.4, 19.1 | 24.1, 9.0, 9.9 |
| Catch-up | 41.2, 27.2, 27.9 | 42.1, 23.9, 17.0 |
| Whole run | 39.1, 23.5, 25.9 | 39.6, 13.4, 20.0 |
| Stall of the cut | 110, 102, 107 | 130, 98, 91 |
| Stall of the hung rack | 322, 226, 227 | 239, 248, 293 |
| Node CPU per payment (µs) | 68, 69, 68 | 67, 68, 70 |

Against decf5b06 (`failover-to-one-rack.md`), the cut's stall and the pairing are shorter, but each phase is slower, also in the runs without steal. The cause is not measured.
Candidates: eight leaders take smaller batches than four, the timer of 1b544a3d, the key directory of segments, and the block cache.
