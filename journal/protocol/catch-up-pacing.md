# A catch-up that the rack link paces

## Problem

In 0.6.0 only the disks and a fixed rate limited a catch-up. 300 senders were guaranteed 78 Gbit/s together, and commits and pings shared the link's queue with them.
Node N also waited 4 ms times N, so 600 nodes paired after 2.9 s, and 1,950 after 29 s.

No fault could show the first problem. The fault `bandwidth` now gives all processes one FIFO queue for each direction, in a mapped file. The simulator has the same.
With it, the old code paired no group within 60 s in one run of `rack_cut_then_rack_loss.py`, whose link needs 10 s for the backlog.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A setting for the link's bandwidth | Nobody knows how many nodes send, or what else uses the link. |
| A window of bytes for each sender | The smallest useful window, 32 KiB, is 8 ms of queue at 300 senders and 10 Gbit/s. |
| The round trip of the failure detector's pings | Any frame answers a ping, so a busy link has no sample. It also includes the sender's own loop, which is the busiest. |
| **A rate for each node that follows the one-way delay of its own probes** | Chosen. |

Chunks of 1 MiB are split into fragments of 1 ms at the node's rate. Smaller chunks would have changed the receiver's requests and the sender's reads.
Sends within a rack are not paced by delay. Storage keeps its guaranteed rate for the disk, but the link's budget comes after it. The lowest rate is 16 KB/s, plus 1.5 times the new writes of the groups that are behind.

## The controller

A unit test runs 1 to 1,000 senders on a model of the queue, at 0.1 to 100 Gbit/s. These are its worst cases, with up to 4 ms of noise on the probes.

| Variant | Lowest utilization | Highest p95 of the queue (ms) |
|---|---|---|
| Decreases of 15% or 50%, and 8% per probe after 32 without delay | 0.75 | 12.5 |
| A decrease in proportion to the delay | 0.83 | 13.9 |
| Also 4% after 48 probes | 0.90 | 6.1 |
| Also a target of 0.5 ms instead of 1, and sends of 2 KiB instead of 4 | 0.85 | 6.2 |

The faster search made all senders overshoot together. The last row lowered the p99 of commits on a simulated link of 120 Mbit/s from 4.7 to 3.0 ms, against 1.9 when healthy.
A start at 256 KB/s caused failovers on a link with 30 KB/s for each sender. The first noise, before the jitter was measured, ended the fast growth, and one node's catch-up then took 472 ms.
An initial jitter of 1 ms made that 230 ms, but let the growth overshoot to a queue of 33 ms. So only the first decrease has a margin.

A node that is paused after it has read its clock reports too early an arrival. That became the base, every later probe looked 88 ms late, and 9 of 26 runs of
`time/pause_between_clock_reads_moves_deadlines.py` did not pair within 30 s. The base now needs two consecutive probes.

## Starved machines

The first version was a regression on 600 real machines, some of which lost 20 to 50% of their CPU time. 299 of 300 nodes had a group rejoin within 0.8 s, but the last groups paired after 11.5 s, and 17.6 s on etcd.
One stall delays the probes to all four peers, which counted as a queue, and the rate then recovered by 1% per probe. A unit test now models that, for 2 MB and 1,000 seeds:

| Variant | Median | Maximum (s) |
|---|---|---|
| Before | Over 3 s | Over 3 |
| Only a probe that was sent after the last delayed answer counts. The jitter may reach 15 ms instead of 4. | 270 ms | 2.2 |
| Also undoing a decrease if the queue is gone too soon (dropped) | 268 ms | 2.1 |
| The second row, and the first growth again after 80 probes | 270 ms | 1.7 |

The pause script then passed 12 of 12 runs. Independently of the probes, a backlog now gets 1.5 times the rate of its new writes. The run on 600 machines was not repeated.

A suspected peer got no probes, but its chunks continued. So a rate that had overloaded a narrow link stayed, with a suspicion every 0.5 s. It is now probed too.

## The last groups were no fault of the pacer

On 600 machines, the second version still paired its last 15 groups after 10 s. The simulator's benchmark got loop iterations that take time (`--iteration-us`), with the clock read at their start, and a busy key.
It showed a livelock at any rate of the pacer. A new write refunded its bytes to the current round of entries, and sending those restarted the wait for the next round. So a group whose writes were less than
a round trip apart got exactly as many bytes as it wrote, and the groups behind it got none. Refunds now have their own counter. Rounds also overlap up to 128 KiB, and a late loop merges up to eight.

Time until all are paired, in ms, with 40 nodes, 11,000 calls/s of which 15% go to one key, and a cut of 8 s. Each is one seed.

| Machines | Before | Before, without the pacer | The new rounds alone |
|---|---|---|---|
| Shared hosts | 770 | 246 | 266 |
| 8 nodes starved, iterations of 0.5 ms | 1,798 | 1,520 | 360 |
| 4 starved, iterations of 4 ms | Over 60,000 | Over 60,000 | 1,004 |
| The same with transfers | 16,686 | 16,392 | 1,292 |

With all changes of this page, 600 simulated nodes at 150,000/s, of which 30 were starved and all had iterations of 1 ms, were paired 550 ms after a cut of 12 s. That run used snapshots.
With 60 nodes and a longer healthy phase, which leads to entries, it took 502 ms.

The larger rounds overfilled the tiny disks of the simulator's tests. So a follower now reports its free space, and the entries in flight stay within 1/16 of it.

## Busy machines filled the link

The model of the unit test had no event loops. With them, the second version let the queue of a limited link grow to hundreds of milliseconds, which probably explains the p99 of 193 ms below. It had three causes:

- A growing queue raised the measured jitter, and with it the tolerated delay. The noise now comes from the echoes, which do not pass that queue.
- The first probes to each peer could show no delay, and still raised the rate. The first one no longer counts.
- A decrease needs three probes, and each waits longer than the last. A node now pauses while its echoes are overdue, and its rate grows by at most 2.4 in the time of one feedback.

The p99 of the queue in ms, with 20 senders on 160 Mbit/s and with 300 on 10 Gbit/s, and the 99th percentile of the time for 8 MB on an unlimited link. These are from a variant of that test with a longer tail of delays.

| Machines | Before | With the three changes | Also four probes instead of three, and faster growth |
|---|---|---|---|
| Quiet | 1.9, 1.5, 138 | 1.9, 1.9, 157 | 2.2, 2.1, 150 |
| Iterations of 0.2 ms | 18, 28, 179 | 3.7, 3.8, 183 | 4.3, 4.3, 175 |
| Shared hosts | 43, 53, 231 | 8.5, 6.8, 291 | 13, 11, 242 |
| Starved for 40% | 231, 330, 405 | 17, 26, 2,270 | 40, 40, 862 |
| Iterations of 4 ms | 260, 656, 565 | 31, 19, 856 | 46, 29, 644 |

The last column also ends the slow growth after a time instead of a count of probes. The product takes the fourth probe only from 1 ms of noise. A start at 128 KB/s first raised the worst queue to 47 ms, and a shorter pause limit took that back.
On machines that are starved and also behind a full link, the queue can still reach the timeout of a ping.

A part of a tail waited for as long as it took at the initial rate, which was 2 s, and the pacer had forgotten its rate by then. It now follows the growing rate.

## Results on real processes

On 600 separate machines, with faster hosts than before, 90% of the nodes were paired after 0.30 s, and the last after 1.6 s with the CAS service and after 0.57 s with etcd. At 1,950 nodes that took 1.6 s.
Several machines stalled for over 100 ms during the catch-up. That was a wrong guess at the last nodes: see [their logs](#the-last-groups-at-600-nodes).

These are shortened runs of `node-shape` on a quiet machine, whose 40 nodes share one disk. On one copy, p99 was 6.0 to 6.5 ms.

| Entries per node | p99 in the catch-up (ms) | Paired after (ms) |
|---|---|---|
| 30 MB/s | 16.8, 22.0, 29.5 | 182 to 203 |
| The same, with 10 ms between a node's rejoins | 14.6 | 347 |
| 12 MB/s | 11.9 | 280 |
| 6 MB/s | 9.3, 9.7 | 410 |
| The same, with 10 ms between rejoins | 9.8 | 394 |
| 3 MB/s | 8.4 | 696 |

So the bytes decide, and a limit on concurrent rejoins was dropped. A node now sends its backlog in 400 ms, at 3 to 30 MB/s, and at the full rate if credits wait. That is about 4 MB/s here. The rule itself was timed only in the simulator,
and is newer than the runs on separate machines.

Two runs of `limited-link` had no second fence, and were paired after 10.1 and 10.2 s. The backlog alone took 83% of the link. p99 was 11.8 and 16.9 ms in the catch-up, against 3.5 and 4.4 when healthy, so the target of twice that is missed.
Most seconds had 6 to 8 ms, like the cut itself, in which each write waits for the witness. The first second and one or two of the next three had 13 to 31 ms. The simulator has no such peaks, and all 267 groups took snapshots, so the shared disk is the suspect.
The report now leaves the fault `bandwidth` out of its phases.

`rack_cut_then_rack_loss.py` derives its link from its own load. On an overloaded machine that gave 0.45 to 0.8 Mbit/s for four senders, and no group paired within 60 s, in four runs with this pacer and two with the second.
One send of 2 KiB then takes 25 ms, and the lowest rates fill the link, so the peers keep suspecting each other. With five times the script's threads, two runs paired after 9.2 and 9.4 s.

## The last groups at 600 nodes

The logs of that run name the late pairs. Each had a peer that had stalled for over 200 ms shortly *before* the cut. The cut then counted as a flap, and the rejoin waited for twice the healthy interval:
1.2 s with payments, and the limit of 4 s with transfers. A failure of `max_rejoin_delay` now ends the history. Such failures cause no more fences than the longest delay allows, so a delay after one gains nothing.

With transfers, the barrier passed at 0.93 s. One machine with the coordinator stalled from 0.05 to 0.5 s, and another from 0.53 to 0.87 s. X23 must wait for those, since a stalled node may have paid on one rack again.
The logs do not show which node was last, so the coordinator now logs it. The simulator showed a second cause: the held entries of the busiest group went in rounds that follow flushes, at 27 MB/s, although they cost no flush.

Time until all are paired, in ms. These are single runs of `twinlog-sim benchmark --transfers`.

| Run | Before | After | The change |
|---|---|---|---|
| 40 nodes, `--earlier-pause-ms 500` | 4,130 | 212 | An outage ends the history of flaps. |
| 600 nodes, 20,000/s, a cut of 4.5 s, the same pause | 4,120 | 460 | All changes of this section |
| 40 nodes, `--catch-up-pause-ms 500` | 720 | 720 | None: the barrier follows the pause by 170. |
| 40 nodes, 12,000/s with 15% on one key, 4 starved, iterations of 0.3 ms, a cut of 12 s, entries | 666 | 292 | Held entries count an eighth toward the rounds. |
| The same with snapshots | Not run | 446 | None: the follower stages 20 MB at the rate that its disk's scheduler allows. |

The rate needed 75 ms to grow from 128 KB/s. Until the first queue, the probes are now 1 ms apart. Each variant ran 12 seeds of the unit test, whose model with 4 ms of noise is restored.

| Variant | Median time for 8 MB: quiet, busy, shared, starved (ms) | Mean of the longest queue: noisy, shared (ms) |
|---|---|---|
| Before | 128, 136, 144, 252 | 23, 27 |
| Probes of 1 ms | 71, 93, 127, 255 | 26, 31 |
| The same only below 1 ms of noise | 71, 94, 131, 245 | 23, 39 |
| **Probes of 1 ms, and 3.5 steps for each feedback instead of 4** | 79, 103, 141, 287 | 25, 25 |

Two of the twelve seeds of the last row exceed a limit of that test, and one of the first row has a queue of 46 ms. The test keeps its seed.
None of this has run on real processes, so the credit p99 of `transfers-node-shape` is not known for it.

## A link below 1 Mbit/s

Heartbeats take half of a link of 60 KB/s between 8 nodes. A queue then causes suspicions, and each discards the held entries. These are eight seeds, half of them with snapshots, at 20 transfers/s.

| Variant | Paired after (s) | Suspicions |
|---|---|---|
| Before | 12 to 29, and one never | 15 to 700 |
| Sends of 16 ms, and a lowest rate of 4 KB/s | Three never | Up to 1,175 |
| A snapshot once the discarded entries outweigh it, and no refunds for held streams (both dropped) | No gain | |
| The second row, a decrease in proportion to a long queue, and a slow growth that counts probes | 13 to 29 | 14 to 261 |
| Also smaller parts of a tail, and no move of a tail after a snapshot | 12 to 17 | 3 to 39 |
| That row after an unrelated commit had shifted the seeds | 11 to 27 | 5 to 159 |
| Also no growth of a rate of which less than an eighth is used | 10 to 17 | 4 to 21 |

The rate fell by half for four probes, each of which waited 300 ms. So the queue stood for over 4 s, and became the base delay.
A sender that started behind it grew to 9 MB/s while it drained.
The fifth row fixed a bug of any link. The resynchronization after a snapshot counted as a failure of the peer, so after a barrier of over 1 s the whole backlog went to a holder in the other rack too.
At 35 transfers/s, which nearly fill that link, two of the eight seeds of that row still took over 60 s.

## Results in the simulator

Single runs of `twinlog-sim benchmark`, of the first version.

| Run | Result |
|---|---|
| 600 nodes, 2,000/s, a cut of 1.5 s | Paired after 230 ms, against 2,506 |
| 60 nodes with the user's load per node, a cut of 12 s | Paired after 598 ms |
| 40 nodes, 10,000/s, a cut of 30 s, a link of 160 Mbit/s | Paired after 6.4 s without a fence, with 96% of the link in use. p99 was 2.7 ms, against 1.8 when healthy. |

Without the stagger, all rejoins reach the store together. At 600 nodes, the p99 of those 0.3 s is 50 to 66 ms.

`workloads/limited-link.toml` is the last row for real processes. One run of a development build, on a machine with a load average of 27 to 54, paired after 13 s with 534 CAS, so without a second fence.
The link carried 15 to 19.6 of its 20 MB/s in ten of those seconds. The report puts the catch-up into the phase `failover`, because the faults overlap. That phase had a p99 of 193 ms, against 5.8 when healthy,
and `solo` had 257. Whether the machine or the link's queue caused that is not known, so the target for p99 is shown only in the simulator.

## Many small groups

A round of entries carries any number of groups in one frame and one flush. Snapshots stay one for each group, and are staged together as before. One snapshot for many groups was not built:
an earlier prototype gained a quarter on eight saturated nodes by lifting all their limits, and a node of the user's size has 13 groups. The timelines above show no gain for it either. In one, the ordinary nodes had sent all their snapshots at 0.2 s, and the barrier waited for one large group.

The queues of entries and of transfers are now one scheduler with one order. A backfill keeps its own state, because it has one part in flight and a backoff, and uses the same budget of the link.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The queue stays far below the timeouts of pings. The benchmark counts the fences of a catch-up. |
| One copy with a tail | A backfill or a prefill for the other rack uses the link's budget, in parts of 128 KiB. |
| A move or rebuild | The same rate applies. Large transfers keep their own limit, so a short outage does not wait for them. |
| A forced recovery and its repair | Seals and tails are read without the scheduler. A repair of damage uses the bulk connection, and is paced. |
| Backup and restore | They use the client port, and are not paced. |
| Retention | A slower transfer delays compaction for longer. |
| A full disk | Unchanged. |
| Access lists | None apply to peer connections. |
| A wrong clock | Probes use monotonic clocks. Their difference cancels, and their drift is forgotten after 4 s. |
| The rolling upgrade | Probes and fragments need format version 7. Before that, only the fixed rates apply. |
