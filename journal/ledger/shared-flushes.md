# Credits that share the flushes and packets of calls

## Problem

A node of the user gets 250 to 500 calls/s, so nothing batches. A transfer cost 1.8 times a payment, and saturated the machines of the run with 600 nodes
([full size](../cluster/full-size-0.6.md)). A profile is flat: 40% is the kernel, and no function of ours has over 2%. Each wake-up runs on cold caches, so the count of wake-ups is the cost.

| Step of a credit | 0.6.0 | Does a transfer need it? | Now |
|---|---|---|---|
| Delivery | A packet on each hop | Yes, at once | The same |
| Its `DeliverReply` | A packet on each hop | Only to find a failed route | Only after a failure, or if a call waits |
| The entry at the destination | Two flushes, a frame and its acknowledgement | Yes, but not by itself | Waits up to 8 ms for the group's next entry, and each copy up to 6 ms for any flush |
| Acknowledgement | A packet on each hop | Yes, but the settlement waits up to a second anyway | Leaves with the next message on each hop, after at most 200 ms in all |
| Its `DeliverReply` | A packet on each hop | No | None |
| Settlement, and the timers of holds | Up to five entries per group and second, each with flushes and frames | Yes, at no exact time | Up to 50 ms early, with another entry |

## Decisions

- **Three priorities.** A delivery for which a call waits (`credit_wait_ms`), and each test of a failed destination, works as in 0.6.0. So routes fail over as before once a message has been lost.
- **The link holds acknowledgements, not the shard.** With 600 nodes, two shards exchange 0.4 deliveries per second, but a link of the grid carries 8.
- **Only a channel's first delivery has a low priority.** Its next credit must not wait 200 ms, so that delivery repeats the first credit and gets a prompt acknowledgement.
  A pipeline of deliveries that name their predecessors would avoid the repeat, but each lost one would start a retry of its own.
- **The frame says that its entries can wait**, in an optional field of the report. That covers followers and holders without a new item, and 0.6.0 ignores it.
  The leader sets it only if all writes of the iteration are deferrable, so a busy node defers nothing.
- **An idle node or group does not wait**, since nothing would come.
- **No longer wait for the group's next call.** 40 ms would save another tenth of the CPU time, but the delay of a credit is one of the user's figures.

## Measurements

All runs are on a quiet machine with 32 cores, without LTO, and alternate between the commits. None had a violation.
The variants are switches in one binary ([patch](../experiments/shared-flushes-switches.patch), for b59910a5). `transfers-node-shape --duration-s 6` has no fault:

| Variant | Node CPU per call (µs) | Bytes per write | p50 / p99 (ms) | Credits' p50 / p99 (ms) |
|---|---|---|---|---|
| 0.6.0 | 1,359, 1,316, 1,347 | 21,600, 22,300, 21,600 | 3.9 to 4.0 / 7.1 to 7.6 | 4 / 7 |
| 0.7.0 without any of this | 1,240, 1,212, 1,258 | 22,500, 24,600, 21,800 | 3.2 to 3.9 / 5.9 to 7.3 | 3 to 4 / 6 to 7 |
| With shared flushes | 1,211, 1,181, 1,174 | 19,700, 20,000, 20,200 | 2.6 to 3.1 / 5.3, 6.6, 59 | 2 to 3 / 6, 7, 58 |
| And without replies | 1,097, 1,138, 1,094 | 20,200, 19,700, 20,300 | 2.8 to 3.0 / 5.2 to 7.8 | 3 / 6 to 7 |
| **And with delayed acknowledgements** | 1,050, 1,032, 1,061 | 20,200, 19,800, 20,100 | 2.8 to 2.9 / 5.5 to 5.9 | 3 / 6 |
| That, and the timer's work with another entry | 1,038, 993, 1,036 | 20,200, 20,600, 20,000 | 2.6 to 2.8 / 5.1 to 5.5 | 2 to 3 / 5 to 6 |
| That, and deliveries that wait 5 ms for an entry | 1,000 | 20,700 | 2.6 / 4.7 | 7 / 11 |
| The same for 15 ms (not kept) | 929 | 21,100 | 2.3 / 4.6 | 13 / 20 |
| The same for 40 ms (not kept) | 901 | 20,200 | 2.6 / 4.9 | 17 / 45 |
| That, and a timer that is reset when its deadline moves later (not kept) | 1,060, 1,014, 1,042 | 19,900, 20,700, 20,300 | 2.5 to 2.9 / 4.6 to 5.6 | 2 to 3 / 5 to 6 |
| Payments instead, with 0.6.0 and with the bold row | 731 and 714 | 19,100 and 19,300 | 2.2 / 4.4 and 2.1 / 4.2 | |

"That" is the bold row. **The targets of 0.6 times the CPU time and 0.85 times the bytes are missed, and payments show why.** A payment alone takes 0.53 and 0.88 times what a transfer of 0.6.0 took.
So a credit could cost only 90 µs and no byte, but it adds 190 µs even with the wait of 40 ms, which leaves little more than its delivery. Flushes per call fell only from 1.9 to 1.65, where a payment has 1.7.
The 40 nodes share one disk, which made 18,000 to 21,000 flushes/s, so calls and credits probably shared flushes in its queue before.

With 600 nodes on separate machines, one run of the bold row had a healthy p50 of 3.4 ms, and 700 µs per call against 423 for a payment. Those hosts were faster than in the run of 0.6.0, so the ratio of 1.65 against 1.6 shows no gain.
That earlier ratio came from saturated machines, which batch more. The run had 0.38 probes of sweeps per call, whose first attempts have had no replies since. That is not measured.

### At saturation

`transfers-full-rate --rate 400000 --duration-s 6`, one run each:

| Variant | Successful calls/s | Node and client CPU (µs) | Credits' p99 (s) |
|---|---|---|---|
| 0.6.0 | 323,000 | 70 + 19 | 5.9 |
| The bold row | 301,000 | 60 + 22 | 9.7 |
| With a message each 8 ms instead of 2 (not kept) | 350,000 | 61 + 19 | 5.7 |
| The same with both other waits, of 15 ms | 315,000 | 59 + 22 | 11 |

The rates are within their noise, and the interval changes no CPU time: a message already has 25 to 35 items. The load offers 436,000 calls/s, so no build can reach 1.6 times 0.6.0 with it on this machine.
The profile is flat: copies 5%, the allocator 7%, and no function of ours above 2%.

- **Allocations.** By `shard_bench --transfers --rate 20000 --calls 60000 --groups 250 --accounts 50000`, the leader's fell from 17.3 to 9.5, and the follower's from 3.5 to 2.5.
  The outbox keeps a credit inline, and transactions reuse their buffers. Its own gain in time is not measured.
- **Index rows stay at seven.** Five are the receipt, the idempotency key and three balances. The other two are the positions of the channel, which a repair reads (X11).

The kept build, with both the timer's work and the wait of 5 ms, has no quiet run of its own. Nor have the workloads with faults.

### On one copy

The records for a repair (X20) are what [0.6.0 added](../releases/cost-of-fixes-0.6.md#what-060-added-to-a-transfer-on-one-copy). A switch that drops them bounds their cost.
These alternating runs have 8 nodes, 1,000 groups and 30,000 transfers/s in a cut of 9 s. The machine was busy, so only the counts are reliable.

| For each call | With the records | Without |
|---|---|---|
| Lookups in memory | 1.76 (overloaded), 2.61, 2.60 | 1.91, 1.91, 1.95 |
| Reads of files | 0 (overloaded), 0.14, 0.07 | 0.01, 0.02, 0.02 |
| Node CPU (µs) | 71 (overloaded), 135, 155 | 118, 113, 110 |

The source now looks up its settled positions once per timer, instead of once per acknowledgement. In one pair of runs with 250 groups and 8,000 transfers/s, the lookups fell from 2.45 to 1.95.
They read the same keys. Those reads, the destination's old position and the copies of debits remain, because a repair needs them.

## What it costs

- A credit commits up to 15 ms later. The report's `credits` run to its logging, so they omit the wait for a flush, which is about 2 ms on average and at most 7.
- A reply, `ListCredits` or a metric can show a credit as pending for 200 ms longer, unless the first attempt of its call waited for it.
- A first delivery to a node that has just failed is repeated after 400 ms instead of 200.
- An answer that logs nothing, such as that to a repeat, can wait for the deferred flush of an earlier credit.

## Checks

`channel_model.rs` visits the 70,000 states of one channel with three credits, with timeouts, acknowledgements of one copy and failovers of both ends. It runs the real sender and receiver.
It fails if the acknowledgement of a repeated delivery may settle a credit that this delivery lacked. It has no forced recovery, trim or rack, which only the simulator checks. That delays messages as the links do.

The first version accepted such an acknowledgement also after the settlement of its first credit. The leader then logged no repair cursor (X20). That was found by reading, and by no seed.

The new timing moved two seeds onto older gaps:

- The check of the rack order excused a takeover from a tail only up to the entries that had committed before it. It now also excuses the uncommitted end of that tail.
- In `--transfers` seed 160 of one commit, a follower with 96 KB to spare refused snapshots of 24 to 42 KB, and did not pair within the bound. Later commits moved the seed. That is not diagnosed.

Of `--transfers --seed 20000 --count 1500`, the seeds 20322, 21138, 21301 and 21342 do not pair within the bound. All four have small or full disks, and none was run without these changes.
No seed broke another property, and `--backup --seed 30000 --count 200` passes.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A waiting delivery is rejected with a hint, and a deferred entry is an ordinary unflushed one. A new source sends its whole outbox. Model check and seeds. |
| One copy with a tail | The holder defers as a follower does. A write of the node's record is urgent, and takes the entry along. X21 and X23 are checked when the credit is logged, after its wait. Seeds. |
| A move or rebuild | A learner's catch-up is never marked, unless it shares an iteration with a credit. It then waits 6 ms at most. Seeds. |
| A forced recovery and its repair | The generations of a delivery are checked after its wait, and those of an acknowledgement at its arrival. Messages could always be late. Seeds. |
| Backup and restore | A seal is urgent. `ListCredits` lists a credit for longer, which X15 allows. The expiry of overdue restored holds is urgent, since calls wait for it. Seeds with `--backup`. |
| Retention | The outbox keeps a debit until its acknowledgement, which logs the repair cursor as before. A unit test has the case above. |
| A full disk | Admission follows the wait, and deferred bytes count as unflushed. Seeds. |
| Access lists | Only a node may send `deliver`. A refusal before the shard is still answered. |
| A wrong clock | All waits use the monotonic clock. |
| The rolling upgrade | Every delivery has the high priority and the old encoding until format version 7. 0.6.0 ignores the field of the report, and flushes at once. |
