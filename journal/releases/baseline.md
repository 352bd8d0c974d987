# Baseline

Commit `5b6e999`, tagged `baseline`, is the first that ran the main job from start to finish. Nothing in it was tuned.

Method: `twinlog bench --workload workloads/NAME.toml`, three runs each, on an otherwise idle virtual machine with 32
AMD EPYC cores. All 8 nodes, the witness and the load shared it and its one disk. No run had a violation or a failed write.

| payments.toml | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p50 (ms) | 2.18 | 2.12 | 2.06 |
| p99 (ms) | 8.37 | 4.54 | 6.04 |
| p99.9 (ms) | 21.6 | 8.6 | 34.0 |
| Single-copy acknowledgements | 0 | 0 | 0 |
| Node CPU per write (µs) | 63.0 | 62.8 | 62.4 |

| Workload | Longest stall (ms) | Solo p99 (ms) | Catch-up p99 (ms) | Paired after (ms) | Register operations |
|---|---|---|---|---|---|
| rack-cut.toml | 234, 234, 235 | 7.1, 11.2, 17.6 | 17.7, 139.5, 19.2 | 1498, 2330, 1475 | 8000 |
| forgotten-leader.toml | 542, 563, 542 | 6.1, 5.5, 8.4 | 11.4, 12.5, 11.5 | 1799, 1796, 1816 | 8000 |
| rack-cut-slow-witness.toml | 598, 580, 2849 | 12.9, 15.1, 19.2 | 16.5, 21.2, 15.2 | 1785, 1710, 1883 | 8011 to 8136 |

The same binary on a machine that was also compiling (load average 40) had a p99 of 295 ms on payments.toml, and
fenced peers whose shared disk stalled. Figures from a busy machine say nothing about the product.

## Against later code

Alternating with the baseline, `802fae0` had a p99 of 6.6, 5.3 and 7.0 ms on payments.toml against 7.8, 5.0 and 12.2. That
is within the baseline's range, so no gain in healthy latency is shown. `node-speed.md` has the gain in throughput.

After the work in `tail-latency.md`, the two alternated again, unfortunately on a contended host. In the six runs, the
virtual CPUs waited 286, 644, 137, 77, 68 and 98 s for it.

| | Baseline | Later code |
|---|---|---|
| payments.toml, p99 (ms) | 26.3, 20.9, 15.2 | 20.0, 8.7, 10.6 |
| On one copy, p99 (ms) | 15.1, 14.9, 14.2 | 14.9, 7.4, 6.8 |
| Catching up, p99 (ms) | 26.4, 55.3, 43.9 | 45.2, 29.3, 21.3 |
| peak.toml, overloaded (writes/s) | 202,000, 191,000, 212,000 | 335,000, 490,000, 635,000 |
| Node CPU per write on payments.toml (µs) | 61, 62, 64 | 71, 83, 81 |

The medians of p99 fell by a third to a half, but the ranges overlap. In that set the later code was also overloaded at
300,000 writes/s, took 3.5 to 5.6 s to pair, and had a p99 of 10 and 15 ms on the hot group, which was overloaded in the first run.
`release-comparison.md` has the next set, from a quiet host, where the baseline was not run.
