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
