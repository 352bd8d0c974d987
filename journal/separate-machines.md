# Runs on separate machines

One-core virtual machines on shared hosts, joined by user-space tunnels that use the same core, with a least round trip
of 2 ms. Each node had its own disk and 250 leader writes/s on average. Floor and product ran one after the other.

| Nodes | Keys | Floor p50 / p99 (ms) | twinlog p50 / p99 (ms) | Node CPU per write (µs) |
|---|---|---|---|---|
| 20 | Zipf 0.9 | 5.8 / 15.2 | 6.9 / 23.6, and 5.0 / 13.3 two minutes later | 449 |
| 60 | Zipf 0.9 | 5.6 / 35.7 and 6.2 / 40.9 | 5.7 / 26.4 and 6.7 / 58.3 | 474, 466 |
| 600, first cluster | Zipf 0.9 | 6.4 / 85.8 | 6.7 / 112.1 | 384 with faults |
| 600, first cluster | uniform | failed: a relay did not answer after the power loss | 6.2 / 49.1 | 496 |
| 600, second cluster | uniform | 6.5 / 152.1 | 6.3 / 102.4 | 496 |
| 600, second cluster | Zipf 0.9 | failed: a load machine closed its connection, cause not found | 6.0 / 86.3 | 373 with faults |

The median and the CPU time are flat from 20 to 600 nodes. The p99 is not, and neither is the floor's: it varies by a
factor of three between runs and grows with the number of machines. So these runs cannot resolve a ratio of 1.25. Where
the product is below the floor, that is noise and not a gain. Pauses of more than 200 ms occurred without any fault, and
caused 568 to 988 single-copy acknowledgements in three of the runs.

## Faults

A cut of 20 s, a heal, and 15 s later a power loss of one rack for 15 s. No run had a violation.

| Nodes | Stall in the cut (ms) | Paired after the heal (ms) | Stall in the power loss (ms) | Missed writes |
|---|---|---|---|---|
| 20 | 239 | 1,218 | 457 | 0 |
| 60 | 273 | 1,712 | 502 | 0 |
| 600, first cluster | 770 | not all before the power loss | 5,082, the timeout | 81,127 |
| 600, second cluster | 599 | not all before the power loss | 1,081 | 0 |

At 600 nodes a cut or heal took about 4 s to reach all machines, which left 10 s between the heal and the power loss.

The first cluster led to `catch-up-over-a-long-round-trip.md`. The second had that fix, and yet about 3% of the writes,
the share of the busiest group, were still on one copy at the power loss. No write missed, presumably because the
survivor was in the other rack this time. The node logs of that run were not kept, so it is open whether the saturated
core, the rejoin delay or the pacing holds that group back.

With `probe_budget = 20000`, which three witness machines of this kind can take, each node probes every 30 ms. That is
why the solo median is 23.5 ms against 6.0 ms healthy. At 20 and 60 nodes, with the default budget, it did not rise.

A later run with 8 one-core nodes gave one group the same 4,500 writes/s, with the same probe spacing and a cut of 20 s. Its
37 MB went in one bulk transfer, and it was paired 4.4 s after the heal. Its node was a fifth busy, and it had a p99 of about
50 ms even when healthy. So pacing alone does not explain the 600-machine run. Both ends of the transfer falsely suspected each other once, 200 ms
after they had connected.

## 0.3.0, with relays

Two-core nodes and payments. `docs/performance.md` has the setup, and `relays.md` how the number of relays was chosen. One run each.

| Nodes | Relays | Floor | Healthy | Solo | Catch-up | Solo p50 over healthy |
|---|---|---|---|---|---|---|
| 60, 0.2.0 | None | 5.9 / 30 | 6.0 / 21 | 8.0 / 20 | | 1.33 |
| 60 | 2, without a budget | 6.7 / 22 | 7.4 / 25 | 14.0 / 30 | 9.5 / 27 | 1.88 |
| 60 | 4, at 600/s each | 9.1 / 34 | 7.9 / 26 | 11.5 / 28 | 10.4 / 30 | 1.46 |
| 600, 0.2.0 | None | 7.7 / 123 | 6.9 / 309 | 22.6 / 138 | | 3.3 |
| 600 | 32, at 700/s each | 8.2 / 34 | 7.1 / 24 | 13.8 / 161 | 11.3 / 35 | 1.95 |

Cells are p50 / p99 in ms. We expected about 1.45 at 600, because probes alone had taken 5.1 ms at the same rate.

- The wait for a probe after the commit had a median of about 9 ms at 600 nodes, and about 6 ms at 60. Replication took under 4 ms at
  both sizes. So the whole excess is in the probe.
- Each witness machine received 17,000 probes/s beside 1,000 record writes/s, which the experiment with probes alone lacked. The hosts
  withheld 24 to 69% as much CPU time as the witness machines used, and 2 to 65% for the relays. Which hop was slow is not known: a relay has no
  histogram of its own probes. That is the next thing to add.
- At second 30 the witness's leader missed the heartbeats of both others, and about 840 connections to the witness or a relay were
  replaced within 3 s. No call failed.
- Peers were suspected 97 and 37 times in the five seconds around the two returns, and 32 times at other times without a new fault. In
  the run with 60 nodes, such silences lasted 137 to 200 ms on links that had just connected, which fits a lost packet.
- With a round trip this long inside the witness's site, relays gain nothing at 60 nodes.

## The probe's wait, at 60 nodes

Eight relay machines, and a histogram of each relay's own round trip. The cut was injected in the nodes, so that its times are exact. One run
each. The wait is the mean time from the commit to the reply on the median node, in ms.

| Relays | Probes/s of the busiest relay | Relay's round trip | Wait | Healthy p50 | Solo p50 | Ratio |
|---|---|---|---|---|---|---|
| None | | | 7.8 | 6.4 | 11.0 | 1.72 |
| 8, started with the nodes | 13,700, and 0 at the median | 5.1 | 10.6 | 6.7 | 12.4 | 1.85 |
| 8, started before the nodes | 2,900 | 2.3 | 3.8 | 6.9 | 8.7 | 1.26 |
| The same with the earlier build | 3,500 | | 4.5 | 6.5 | 8.3 | 1.28 |
| 8, with a budget of 400/s each | 2,800 | 2.2 | 4.9 | 6.4 | 9.6 | 1.50 |
| 32, four per machine | 1,100 | | 4.9 | 7.3 | 9.7 | 1.33 |

So there were two causes. Every node stayed for a minute on the first relay that had answered, and a budget adds half a spacing and a late
timer. The run at 600 had a budget, and its relays' loads were not recorded. A node now draws its relay again every 5 s.

What remains is one more round trip than a healthy write has: three against two and a flush, which tends to 1.5 where the flush is short.
The probe already overlaps the flush. A node could ask two witness processes itself, in one round trip, but that triples its packets and
the witness's. It gains nothing where the witness's site has a short round trip, so it was not built.

## The witness's stall

| Paused | The worst second's p99 (ms) | Replaced connections |
|---|---|---|
| The leader, for 0.3 or 1.5 s | Unchanged | 25, 42 |
| Both followers, for 0.4 s | 276 | 136 |
| Both followers, for 1.1 s | 1,115 | 264 |

The last rows have the signs of the run at 600: the leader misses both heartbeats, and every node replaces connections. The stall lasts as
long as the silence, so the product does not prolong it. Afterwards one relay had 40% of the probes. Why two processes were silent at 600
is inferred: a witness machine takes 1.75 cores at 9,000 probes/s and 1.95 at 11,000, its tunnel included, and there it received 17,000.

## The last runs

At `18631c5`, with eight relays and no budget. Cells are the clients' p50 / p99 / the leaders' p99, in ms. The floor had 5.8 / 20 before
the first run, and 6.2 / 23 after the third. Shares are those of the eight load machines in the slowest 1%, without the failover.

| Cut | Healthy | Solo | Catch-up | Ratios | Stall | Paired | Shares of the tail (%) |
|---|---|---|---|---|---|---|---|
| In the nodes | 5.2 / 16 / 11 | 7.1 / 19 / 15 | 6.4 / 24 / 16 | 1.37, 1.23 | 120 | 1,225 | 13, 14, 10, 14, 10, 10, 12, 17 |
| In the nodes | 5.5 / 16 / 12 | 8.5 / 18 / 14 | 7.4 / 22 / 16 | 1.55, 1.35 | 152 | 712 | 14, 17, 10, 11, 12, 11, 9, 16 |
| In the nodes | 6.0 / 18 / 12 | 8.5 / 21 / 13 | 7.5 / 21 / 14 | 1.42, 1.25 | 132 | 846 | 58, 6, 4, 5, 4, 7, 6, 9 |
| In the network | 5.7 / 15 / 11 | 7.9 / 45 / 15 | 7.4 / 23 / 13 | 1.39, 1.30 | 209 | 2,111 | 23, 7, 31, 8, 8, 7, 7, 9 |

The host of the machine with 58% withheld 27% of its CPU time.

## Eight machines of four cores

`peak-payments` for 10 s, with `18631c5` and 0.2.0 in alternation, each with its own load generator. No call failed. Why the latency is
far above that on one machine was not measured.

| Rate | Build | p50 (ms) | p99 (ms) | Node CPU per payment (µs) | Client CPU |
|---|---|---|---|---|---|
| 100,000 | 0.2.0 | 13.2, 11.5, 12.3 | 38, 29, 35 | 73, 70, 72 | 45, 46, 44 |
| 100,000 | 0.3.0 | 14.5, 11.4, 11.9 | 69, 27, 25 | 66, 67, 67 | 42, 41, 41 |
| 300,000 | 0.2.0 | 44, 37, 31 | 222, 241, 181 | 35, 34, 34 | 21, 20, 20 |
| 300,000 | 0.3.0 | 23, 24, 19 | 64, 77, 72 | 30, 29, 29 | 19, 19, 18 |
