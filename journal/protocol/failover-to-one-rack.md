# Failover to one rack

[One claim](takeover-claim.md) has replaced these timers in 0.6.0.

## Problem

After a cut each leader fenced its peer, so both racks led half of the groups. Half of the calls of a generated client were sent twice, and half of all credits stayed pending.

## Options

| Option | Verdict |
|---|---|
| Fence first, then transfer the leadership | Impossible: the entries cannot cross the cut. |
| One register per cut names the winning rack | No split, but a new key, a round trip before every fence, and a rule for when a cut ends. Not built. |
| **Each node takes over all its groups, and the racks differ in the time** | Chosen. It changes no protocol rule, since a fence or a campaign is safe at any time. |
| Waiting calls as the evidence that clients reach a rack | Rejected: they may have been in flight when the clients lost it. Only later appends, gets and queries of clients count. |
| No notices within the rack | Not built: at 8 calls/s per node, most nodes have no call before the other rack's turn. |
| Campaigns together with the fences | Not built: a witness with 1,000 operations/s would get three times the calls. The duration of the fences is the test of its speed. |

## In the simulator

| 8 nodes and 64 groups, before the client's changes below | Stall (ms) | Register calls per group |
|---|---|---|
| Each leader stays (`failover-timing.md`; calls at 20 nodes) | 61 to 68 | 2.5 |
| The preferred rack takes over | 80 to 86 | 3.5 |
| It lacks the clients | 122 to 128 | 3.5 |
| It lacks the witness | 119 to 131 | 2 |

With 400 groups and replies of the witness delayed by 10, 20 and 30 ms, the preferred rack won 100, 94 and 53% of them, with stalls of 135, 190 and 204 ms.

Of 40 seeds each at 20, 100 and 400 calls/s, the other rack won 12, 10 and 0, because it had the first call, and 0, 1 and 1 ended split. In the split
that was traced, the preferred rack got its first call just at the other's turn. Without the ping after a late heartbeat, a rack without a call detected the cut too late.

After the heal, the leadership returns at 80 groups per second and node, and no simulated append takes 40 ms meanwhile.

## On real processes

Single runs of instrumented builds on a quiet 32-core machine, in ms. The first version:

| Workload | Failover | Stall of the cut | Of the hung rack | Failed calls | Solo p99 | Catch-up p99 | Paired after the cut |
|---|---|---|---|---|---|---|---|
| `authorizations-rack-cut` | One rack | Failed calls; 357 and 443 in shorter runs | 423 | 394 | 11.1 | 33.7 | 4,933 |
| The same, with 2.7% of steal | Each leader stays | 99 | 374 | 0 | 12.5 | 37.0 | 2,435 |
| `node-shape`, shortened | One rack | 131 | | 0 | 7.3 | 11.0 | 148 |
| The same | Each leader stays | 87 | | 0 | 7.4 | 8.4 | 145 |

In the seconds of the leadership's return, p99 was 6.6 to 7.2 ms, as before the cut. At 150,000 payments/s the four surviving shards are 86% busy, so their backlog drains slowly. Reading the code gave two causes:

- Each client asked about each group, which about doubled that backlog. Now the first answer redirects all groups of a silent node, and at most 16 probes per 20 ms concern it.
- New calls overtook the backlog (`group-isolation.md`), whose calls were rejected after 100 ms. A burst in over 32 groups is now served in the order of arrival.

With both changes and those of `heal-storm.md`, no call failed. They were not measured one by one. `authorizations-rack-cut` ended after 38 s:

| Workload | Failover | Stall of the cut | Of the hung rack | Solo p99 | Catch-up p99 | Paired after the cut |
|---|---|---|---|---|---|---|
| `authorizations-rack-cut` | One rack | 246 | 226 | 16.8 | 53.3, but 10 to 17 after the cut | 3,913 |
| The same with transfers from 2 KiB | One rack, and the preferred one hangs | 231 | 336 | 9.0 | 21.9 | 2,819 |
| `authorizations-rack-cut`, with 2.1% of steal | Each leader stays | 96 | 314 | 13.2 | 21.2 | 1,800 |
| `node-shape`, shortened | One rack | 133 | | 6.5 | 6.7 | 609 |
| `many-nodes` | One rack, but it won only 52% | 726 | | 47 | 345 | 2,262 |

In the first row the cut was detected at 50 ms, the first fences succeeded at 65, the campaigns began at 72 to 82 and the first votes came at 99 to 118. The other rack began to fence at 100, so the margin is small.
The rest of the stall is probably the backlog. At 600 nodes the shared disk made most fences take over 50 ms, so the campaigns did not start.

On a busy machine the other rack then won 25, 10 and 9% of the groups. So it now starts at 125 ms. All figures here are from before that, and a preferred rack that hangs costs 25 ms more.

On that machine, moving the first 32 backlogged groups into the burst's queue too left the stall at 229 ms, and was not kept. In the same build, killing a holder without replicas
during the cut stalled 100,000 payments/s for 104 ms, and no call failed. If that node also has replicas, its solo groups are down until it returns.

## Decision

One rack is the default, because transfers work through the whole cut. It is worse in the stall, by 45 ms at the user's load per node and by 150 ms on eight busy nodes, and no better in any latency.
A cluster without transfers and generated clients should turn it off.

## False failovers

`peak-payments` (400,000/s) acknowledged nothing on one copy while real-time processes took 5% of each CPU in bursts of 2 to 30 ms (one run).

## Both settings at `decf5b06`

Three full runs each on a quiet machine, alternating with 0.4.0, in ms. None had a violation or a failed call. Each release used its own load generator, and the newer one has
fewer stalls of its own (`forwarding-cost.md`). The healthy p99 at the leader rose from 4.5 to 5.2 ms, so the clients' gain there is the generator's.

| `authorizations-rack-cut` | 0.4.0 | One rack | Each leader stays |
|---|---|---|---|
| Healthy p99 | 6.9, 6.5, 6.5 | 6.2, 6.3, 7.0 | 6.6, 6.1, 6.1 |
| Solo p99 | 16.4, 16.3, 14.9 | 9.6, 7.6, 7.9 | 7.2, 6.9, 6.9 |
| Catch-up p99 | 30.1, 26.1, 26.2 | 13.6, 16.2, 14.9 | 12.1, 21.8, 11.6 |
| p99 of the whole run | 24.1, 21.1, 21.2 | 25.2, 21.6, 27.1 | 11.1, 12.7, 10.0 |
| Stall of the cut | 107, 97, 99 | 260, 214, 271 | 91, 92, 88 |
| Stall of the hung rack | 254, 232, 236 | 208, 216, 196 | 303, 253, 301 |
| Paired after the cut | 1,963, 2,518, 1,995 | 3,393, 3,313, 3,247 | 1,885, 1,661, 1,742 |
| Node CPU (µs) | 68, 67, 66 | 60, 60, 60 | 67, 67, 66 |

One rack stays the default, because availability comes before speed: a real payment is a transfer. On these busy nodes it cancels the gain in the whole run's p99.
Elections end by 140 ms, so the rest of the stall is the backlog, which the fair queue has made a quarter more expensive (`poll-pacing.md`).
