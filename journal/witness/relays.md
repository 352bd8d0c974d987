# Probes that scale

Relays now [batch reads](batched-reads.md) instead of these probes, and replies ask for no spacing.

## Problem

On 600 separate machines the solo p50 of 0.2.0 was 22.6 ms against 6.9 ms healthy. Every write waited for up to 6 ms of spacing
(600 nodes over a budget of 100,000/s), for 2.5 round trips because the witness's pings did not overlap, and in the queues of three
machines. On etcd the spacing alone was 120 ms.

## Design

| Question | Option | Verdict |
|---|---|---|
| Frame | A fixed binary frame | Not built. A relay at 35,000 probes/s spends 76% of its time in the kernel, and no protobuf function is among the 25 hottest. The existing frame has about 12 bytes, and 0.2.0 reads it. |
| Batching | Separate code in the relay and in the CAS process | One `ProbeQueue` serves both and the simulator. It wraps the node's own scheduler, so pings overlap and retry as probes do. |
| Spacing | Active connections over a capacity | Needs a count, and overestimates when most senders are slow. Instead the spacing is multiplied by load over capacity every 50 ms. |
| A node's own limit | At least 0.5 ms between probes | At 500 writes/s a fifth of the writes would wait for a timer that fires 1 to 2 ms late. It is now a mean, with a burst of four. |
| Fallback | Inside the store client | It could not see the budget, so silent relays would send every probe of 600 nodes to etcd. It is a second channel of the scheduler, which the simulator runs too. |
| Relay to CAS service | An ordinary probe | Three round trips in all. The relay asks all three processes and takes two answers, which makes two. The ordinary probe remains for 0.2.0. |
| Choice of relay | The next in the list after a failure | A rolling restart would collect all nodes on one relay. Each node shuffles the list, and draws again each minute. |

## On one machine

`scripts/measure-probes`: 2,000 connections, Poisson arrivals, latency from the scheduled time, on an idle 32-core machine that also
runs the senders. Several values are separate runs.

| Relays | Sender threads | Probes/s | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 0 | 12 | 100,000 | 0.75 | 1.2 |
| 0 | 12 | 200,000 | 0.79 | 1.3 |
| 5 | 12 | 250,000 | 1.9 | 10.6 |
| 10 | 18 | 250,000 | 0.85 | 2.3 |
| 7 | 8 | 250,000 | 0.82, 0.83 | 1.6, 1.6 |
| 10 | 18 | 500,000 | 1.8 | 8.4 |
| 12 | 16 | 500,000 | 1.05, 1.05 | 12, 10 |
| 14 | 16 | 500,000 | 1.2, 1.2 | 28, 24 |
| 16 | 14 | 500,000 | 1.6, 1.3 | 86, 56 |

Every probe was answered. A relay holds a p99 of 1.6 ms at 36,000/s, and not at 50,000/s. Twice the relays and senders of that row
need 30 busy threads beside the witness on 31 usable cores, and each further relay made the tail worse. So the machine is the likely
limit at 500,000/s, but no run has shown 3 ms there.

## On separate machines

The network is tunnelled in software, with a round trip of 2 to 3 ms, and a packet costs far more than a probe's handling. The first
run with 60 nodes had only two relays, and a solo p50 of 14.0 ms against 7.4 ms healthy: worse than 0.2.0 without relays (8.0
against 6.0 ms). One relay machine used two cores at any rate from 1,500 to 27,000 probes/s, with a p50 of 7 to 19 ms.

So the probes were measured alone: 129,000/s from 30 machines, and the latency of three lightly loaded observers. Relay machines had
two cores. One run of 3 s each.

| Relays | Each probes the store | Cores of a witness machine | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| None, at 15,000/s | | 8 | 4.2 to 4.7 | 9 to 11 |
| 32 | 200/s | 8 | 6.5 to 6.8 | 13 to 14 |
| 32 | 400/s | 8 | 5.1 to 5.3 | 10 to 12 |
| 32 | 800/s | 8 | 5.0 to 5.4 | 10 to 16 |
| 32 | 400/s | 2 | 5.3 to 6.0 | 19 to 22 |
| 16 | 800/s | 8 | 4.9 to 5.5 | 23 to 24 |
| 8 | 800/s | 8 | 8.2 to 11.7 | 38 to 46 |

Two round trips are the floor, and 32 relays are within 1 ms of it. With four relays at 600 probes/s each, 60 nodes then had a solo
p50 of 11.5 ms against 7.9 ms healthy.
