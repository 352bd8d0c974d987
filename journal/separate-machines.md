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
