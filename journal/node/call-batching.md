# Taking calls once per flush

## Problem

At 150,000 writes/s a write takes over 80 µs of node CPU, and about 30 µs when the same load is overloaded into large
batches. The difference is system calls and wake-ups. A write that arrives during a WAL flush waits for the next one
anyway, so the guess was that it could wait outside the event loop at no cost in latency.

Also, three alternating runs of payments.toml had shown a p99 of 7.6, 6.6 and 6.2 ms at commit `ed9a1f4`, against 7.4, 6.0
and 5.4 ms for 0.1.0, with the same CPU per write. That had to be explained first.

## What 0.2 added to blind appends

The counts are from one run of 10 s each on a busy machine, and the profiles from `perf record` in the same runs.

| Per write | 0.1.0 | 0.2 |
|---|---|---|
| WAL bytes | 820 | 822 |
| Background bytes, without the reserve file | 1,126 | 1,164 |
| Checkpoints and rewrites in the run | 25 and 1,001 | 25 and 1,001 |
| Node CPU (µs) | 32 | 34 |

- No new function was prominent in the profile. The update of the key cache is 0.3% of a node's samples, on a background thread.
- The one large addition was not in any counter. After its first checkpoint, which is inside the measured time, each node
  filled its reserve file with about 26 MB of zeros, at the pace of a checkpoint. It is now allocated with `fallocate`, which
  writes no data. What that gains in p99 was not measured by itself.
- The largest node has about 20 MB more (234 to 243 against 214 to 228). The larger binary explains 4 MB, and the rest was not found.

## Options

Commit `9c06d22` gives the events of clients their own queue. While a flush runs and the node takes over 5,000 such events
a second, the event loop does not wait on that queue. It takes the calls when the flush ends, or after an interval. They
then share the frames that acknowledge the flush.

Three rounds of `twinlog bench --workload workloads/payments.toml --duration-s 10` on a 32-core machine that ran nothing
else. Its host was contended, and only the runs marked * waited for less than 1% of their CPU time.

| Variant | p50 (ms) | p99 (ms) | Node CPU per write (µs) | Flushes (thousands) |
|---|---|---|---|---|
| 0.1.0 | 3.82, 3.36, 2.24 | 10.0, 8.3, 6.8 | 75, 74, 81 | 63, 70, 96 |
| Calls are taken at once (chosen) | 2.48, 4.14, 1.99* | 6.1, 10.3, 3.7* | 84, 75, 88* | 91, 58, 115* |
| Interval of 400 µs | 7.87, 4.05, 2.31* | 18.7, 10.6, 4.0* | 58, 69, 77* | 37, 61, 108* |
| Interval of 1,000 µs | 3.17, 4.07, 2.50* | 10.4, 10.4, 4.4* | 67, 65, 71* | 83, 67, 110* |

The first row's last six seconds, when the host became quiet, had a p99 of 3.4 to 4.7 ms each. The second row's quiet run
had 3.4 to 4.1 ms. So these runs show no regression, but they could not show one of 10% either: in all four variants p99
follows the host, and falls as the number of flushes rises.

The guess was wrong. The leader's flush is not what a write waits for: the follower's is, and it starts only after the frame
has arrived. That would explain why a delay at the leader adds to the latency. In the one quiet round, it saved 12% and 19% of the
CPU for 0.3 and 0.5 ms of p50. It is not a setting, because even the longer interval stays at twice the target of 35 µs.

## Not built

- Each connection of a client carries one call in 430 µs, so the client thread needs about one receive and one send per
  write whatever the shard does. Sharing them takes a delay of a millisecond or more.
- Merging only segments below 1 MiB, instead of 4 MiB, would save one write of each record on a node with few groups. But
  the unmerged segments stay in shared files, so a group that is trimmed or moved away frees no space until half of each
  file is unused, and the manifest, which is written whole, lists about three times as many.
- Each flush writes its partial pages again. That makes 1,097 WAL bytes per write at 115,000 flushes in 10 s, against 810 at 7,000
  in 6 s. Smaller units than 4 KiB were not tried.
