# A rack cut through a slow witness

## Problem

With 1,000 operations/s, 4,000 fences take 4 s, but `rack-cut-limited-witness` stalled for 8.2 s. With replies 3 s late as well,
`rack-cut-saturated-witness` did not settle in 18 s. The method was a log of each request at the CAS service, by node.

## What each call buys

| Call | Count | Buys |
|---|---|---|
| Fence | 4,000 | The right to commit alone. |
| A follower's read before its campaign | 4,000 | A takeover if the leader is dead, and a redirect for calls that wait at the follower. Otherwise nothing. |
| Record write | 1 per node | The first commit of every new epoch. |
| Probe | 1 per node and batch | Each acknowledgement. It can start only after the fence. |
| Loss check | About 6 per node | Tells a lost reply from a queue. |

The reads did not delay the fences, which was all that `register-scheduler.md` had asked of them. They delayed the record write and the first probe, by 4 s.
The floor with late replies is 4 s of fences, 3 s for their reply and 3 s for a probe.

## Changes

Single runs on a busy machine, stall in s. Its load changed far more than the code did, so each row has the healthy p99 in ms.

| Change | Healthy p99 | Limited | Saturated |
|---|---|---|---|
| At most 256 campaign reads of the cluster in flight once the witness is slow. Any vote releases them. | 100 to 140 | 6.0 | Over 20 |
| Probes overlap on a slow witness too, because one at a time costs 7 + 2 × 3 s | 10, 9, 30 | 7.6 (third run) | 11.7, 15.5, 18.6 |
| A slow witness is not silent, so a node sheds no calls at a quarter of its memory. One run had 230,000 such rejections. | 23, 50 | 5.1, 8.9 | 20.1 (second run) |
| The limit is 64, holds until the witness has proved fast, and only a successful vote lifts it | | See below | |

## On a quiet machine

Three runs at `7411153f`, with both workloads at once and the limited one shortened to 14 s. No call failed, and **both targets are missed**.

| Workload | Stall (s) | Target | Changes of holder |
|---|---|---|---|
| Limited | 6.6, 6.7, 6.8 | 5 | 660 to 768 |
| Saturated | 19.2 in each, so it does not settle within the cut | 12 | About 1,060 |

That build has T9, which the run of 11.7 s lacked. A holder now reads its record for a leader query, and then writes it before it acknowledges the first command.
By reading, those calls are serial and each can wait for one in flight, which gives 7 + 4 × 3 s. Leaders also replaced such holders after 1 s. That timeout now follows the
witness's latency, and a holder's probes overlap its writes. Neither was measured on a quiet machine. For 12 s the holder's write must start at once: beside its read, and behind a write in flight.

## What failed

- Any vote released the reads. But a read that precedes a queued fence leads to a vote that loses.
- Overlapping probes beside consecutive record writes made 70 calls in 20 round trips, and gained nothing.
- A limit for all campaign reads stalls a call that has reached the follower, at 8 reads per 3 s. Such followers are exempt. Clients that call
  any node therefore still cause about one read per group, and the former stall.

## Limits

- On a starved machine (healthy p99 of 2 s) leaders took their holders for failed, and 3,657 more fences queued. The acknowledgement timeout of 100 ms should grow with the witness's latency.
- If a node dies while the witness is slow, idle groups beyond the limit wait two more round trips.
- On a busy machine the last build still made 4,030 reads in the saturated workload, stalled for 20 s and failed 6 calls. Before the exemption it made 388. Probably pings time out there, so that clients move their calls to the followers.

## The calls behind the fences

A count of each kind of call showed two causes. In the limited workload the fences ended at 4.1 s, and the first replies came at 5.5. The benchmark's direct calls to followers had
put 1,300 exempt reads ahead of the record writes. In the saturated one, a leader logged its first command only after its fence, so the holder's write came after it, behind a read for a leader query.

1. If a write waits for a fence, the leader logs a time mark as the tail's first command. The holder's write then overlaps the fence, and a write that times out is still certainly not applied.
2. Reads for waiting calls have a limit too. It starts at 128 for the cluster, and grows with each reply. A follower whose read is queued redirects its calls once other reads have shown a fence of the same peer.
3. The second after which leaders stop logging grows by the round trip of a slow store.

| Stall (s), one run each of an instrumented build on a quiet machine | Before | All three | Floor | Target |
|---|---|---|---|---|
| Limited | 5.8 | 4.6 | 4.1 | 5 |
| Saturated | 16.1 | 13.2 | 10.1 | 12 |

They were not measured one by one. The saturated workload still takes one round trip more than its floor, for an unknown reason. The reads now come after the failover, so the p99 on one copy
rose from 0.4 to 0.7 s in the limited workload, and from 3.0 to 4.2 s in the saturated one.

With the reads that prepare a takeover (`takeover-preparation.md`), the limited workload stalled for 5.3 s in one run. Their second round adds up to 256 calls, so a round now grows
only as far as the duration of the previous one allows. One run of a debug build on a busy machine, at a quarter of the rate, then stalled for 4.9 s.

`many-nodes` on one etcd member still stalls for 3.5 to 5.1 s. The machine has 22 to 27 of its 32 cores busy, and a batch takes 0.3 to 1.5 s. In one run leaders replaced 3,064 holders, so the
acknowledgement timeout now grows by four round trips of a slow witness. That was not measured.
