# Telling a lost witness reply from a slow witness

## Problem

One timeout has to serve three stores that look the same until the first reply arrives:

| Store | What it needs |
|---|---|
| Replies 300 ms late, 1% lost | A timeout well below 1 s, for a stall under 1.5 s. |
| Replies 3 s late | No timeout below 3 s, and the whole backlog in flight at once. |
| 1,000 operations/s | No timeout below the queue's 4 to 8 s, because each repeated call lengthens the queue. |

A storm starts from an idle scheduler whose last measured round trip is about 2 ms.

## Options

1. **A timeout from the smoothed round trip, with doubling.** Rejected on paper, and not built. On the late store every call
   of the first window times out at least once, and the read that follows arrives after the original reply would have.
2. **Send each batch twice after a delay.** Rejected on paper: it halves the rate of the limited store.
3. **Give a batch up only when a later one has been answered** (chosen). If there is no later batch, one read is sent as a
   loss check. It is answered after the original on a late or queued store, and before it only if the original was lost.

The scheduler alone, on virtual time (`cargo test -p twinlog-witness --test register_scheduler -- --nocapture`), with 4,000 calls:

| Store | Nodes | Drain time | Operations |
|---|---|---|---|
| 1,000/s | 8 | 4.00 s | 4,029 |
| 1,000/s | 600 | 4.00 s | 5,845 |
| 3 s late, 100 ms jitter | 8 | 3.09 s | 4,032 |
| 3 s late, 100 ms jitter | 600 | 3.10 s | 6,400 |
| 300 ms late, 1% lost, 200 seeds | 8 | median 351 ms, p95 848 ms, worst 1,336 ms | |

The window compares each latency with the minimum of the last two rounds. An absolute latency target would shrink it on the
late store, where a large window is free.

## What went wrong on real processes

Each row is one change, measured with `twinlog bench` on a machine that ran other jobs.

| Symptom | Cause | Change | After |
|---|---|---|---|
| `rack-cut-slow-witness.toml` stalled 598, 580 and 2,849 ms. | Inferred from the code and the 136 extra reads of the bad run: each replica backed off for one to two round trips after an unknown outcome. The jitter split a lost batch into dozens of requests, each with a new 1% chance of loss. | No back-off after a replica's first failure. The scheduler already backs off from a failing store. | 610, 580 and 596 ms. The first run repeated a batch of reads. None lost a fence, so that case rests on the model above. |
| `rack-cut-limited-witness.toml` stalled 6.4 s (7.6 s at 150,000 writes/s), although the store never idled. | The followers' 4,000 reads at 400 ms entered the store's queue before the fences of idle groups at 600 ms. | A follower waits until 800 ms while its node's own calls have been outstanding for 150 ms. | `rack-cut-saturated-witness.toml` went from 9.7 to 6.6 s. The limited workload got worse, see the next row. |
| The limited workload stalled 8.7 s, with 400 extra reads. | Batches that a node sent together entered the queue in another order, with other nodes' batches between them. That looked like a loss, and the repeated reads queued last. | A batch is overtaken only by one that was sent at least 37 ms later. | 3.6 to 3.9 s. |

With five times the loss (5%), on a machine with a load average near 100, four runs stalled for 1.5 to 2.4 s. After that,
replies to earlier batches no longer postpone the loss check of the newest one, which took the model's worst case from
1,363 to 1,336 ms. Each further loss of the same group's reply costs about one and a half round trips.

The wrong guess was that priorities on the node would order the storm. They do so only for calls that wait for the window,
and the window has to admit the whole storm before the first measurement, or the late store would drain at a fraction of its
rate. So the order in the store's queue is decided by the shard's timers.

## Outages and the round trip

A call that waited out a cut of 6 s became the measured round trip, and caps on R6's wait and on the probe spacing hid that.

| Option | Verdict |
|---|---|
| Cap each sample | Wrong for a store that really takes 8 s. Not built. |
| Drop the samples of batches that needed a loss check | Every batch on a slow store needs one. Not built. |
| Count a high latency only when a call sent after its reply is slow too | Chosen. One outage cannot cover both calls. The second must start within 1 s, or two separate outages would confirm each other. |

Using only that estimate broke three tests of storms: 100 operations/s with 600 nodes drained in 504 s instead of 109 s, and
40,000 calls at 1,000/s in 53.5 s. The scheduler's own timeouts have to follow a queue from its first reply. They now use the
larger of the estimate and the last latency of the current busy period, which nothing outside the scheduler sees.

## A limit

A queue of more than 10 s outlasts `silence_timeout`. At 100 operations/s the model drained in 72 s with 8 nodes and in
167 s with 600, against an ideal 40 s: 600 nodes that each send a loss check every 2 s exceed such a store by themselves.
Stretching both intervals fourfold after the first timeout brought that to 109 s. A longer first timeout would close the
gap, but a candidate cannot start another election while its witness call is in flight (R6), so it would also delay
recovery through the peer when the store is down.

## The scheduler of 0.7.0

| Mechanism | Behaviour |
|---|---|
| Order | One call in flight per group. Groups with waiting clients go first, then idle groups, then writes on which no commit depends. |
| Batches | Up to 128 calls with `cas`, 121 with `etcd`, 8 with `s3`. Each batch also reads the node's record and the identity. |
| Window | 2,048 calls at first (32 with `s3`). It grows while the latency is steady, and halves when the latency doubles. |
| Campaigns | A follower reads its register before it campaigns, and in a rack cut mostly finds a fence. The nodes share 64 such reads in flight, with at least one each, and fast replies raise that limit. A successful vote releases all reads of its node. Followers with queued calls go first, and their limit is twice as high and grows with each reply. They redirect those calls without a read once other reads show a fence of the same peer. |
| Lost replies | A batch is given up once the store has answered a later one. If there is none, the node sends a single read after 150 ms (400 ms with `etcd`, 2 s with `s3`), or 0.4 ms per node if that is longer. A store that is only slow gets no repeated call. |
| Silence | A batch is given up after 10 s without any reply. A store with a longer queue drains below its rate. |
| Round trip | A much higher latency counts only when a call that was sent after its reply is slow too, so an outage never does. |
| Errors | One batch of 16 calls at a time, with a jittered back-off from 10 to 400 ms. No write is resent: the replica reads the register. |
