# gRPC on the shard's thread, without pacing

A payment of `authorizations-rack-cut` took 68 µs against a target of 35, and every phase seemed slower than at decf5b06.

Figures are single runs on a quiet 32-core machine, without LTO, with temporary switches and timers. The workload was shortened to 10 s with a cut of 4 s,
2 million accounts and a warm cache. Its CPU time per payment is about 7 µs above that of the whole workload. No run had a violation or a failed call.
**Equal variants differ by up to 1 ms in p99, and by 5 ms in catch-up.** The p50 and the CPU time vary far less.

## No regression was found

Three alternating runs of 18 s, with all accounts and a cut of 8 s:

| Commit | Healthy p99 (ms) | One copy | Catch-up | Node CPU (µs) |
|---|---|---|---|---|
| decf5b06 | 6.9, 6.3, 6.7 | 21, 9.8, 33 | 36, 20, 32 | 62, 61, 66 |
| c7a5e463 | 6.6, 6.1, 6.2 | 9.4, 7.6, 8.4 | 22, 14, 17 | 78, 77, 79 |

The third runs had `perf` attached. Eight nodes now lead during the cut instead of four, which also cost CPU time at decf5b06 (`failover-to-one-rack.md`).
The latency follows the host: with 2 to 3% of steal, the old default had a healthy p99 of 7.5 to 8.2 ms.

## Where the time went

The shard's thread was 62% busy and the client thread 44%, so the rule of 75% (`poll-pacing.md`) had moved gRPC on every node. But one thread does both in 86 to 89% of its time,
because its batches grow. Its utilization does not show that calls wait. The time for each iteration does, so gRPC now moves only if that is high too.

A flush takes 0.55 ms, and the next starts 0.3 ms later. On one copy, the probe of the witness takes 2.5 ms, of which 1 ms is injected.
In catch-up a flush takes 0.8 to 1.3 ms. No source line of twinlog has over 2% of the shard's samples, on a busy machine.

| Variant | Node CPU (µs) | Healthy p50 (ms) | Healthy p99 | One copy | Catch-up |
|---|---|---|---|---|---|
| Before | 78 | 3.7 | 7.0 | 9.1 | 18.4 |
| `client_threads = 0`, on another host where the first row took 75 µs | 60 | 3.3 | 5.9 | 7.0 | 11.3 |
| gRPC moves above 750 µs per iteration | 65 | 3.7 | 7.2 | 7.8 | 16.8 |
| **The same without pacing** | 69 | 3.0 | 5.7 | 6.8 | 12.5 |
| The old rule without pacing, with 1.8% of steal | 81 | 3.1 | 6.6 | 7.9 | 15.9 |
| The old rule, pacing of 200 µs, and `client_poll_interval` of 250 µs | 83 | 2.8 | 4.9 | 6.7 | 16.0 |
| The old rule, no pacing and no poll interval | 92 | 2.2 | 4.6 | 7.3 | 13.4 |

Pacing then saved 4 µs for 0.6 ms of p50, so it is deleted. Only the last two rows reach a p99 of 5 ms, and they move further from 35 µs. **No variant meets both targets.**

| Other loads, with pacing | The old rule: p99 (ms), node CPU (µs) | Moves above 750 µs |
|---|---|---|
| `peak-payments`, 280,000/s | 8.1, 44 | 8.4, 38 |
| 400,000/s | 10.4, 34 | 11.4, 35 |
| Unary, 50,000/s, healthy phase | 5.9, 172 | 6.1, 162 |
| Unary, 100,000/s | 9.3, 129 | 10.8, 106 |

The last row crosses 10 ms, so the limit is 550 µs. That value is an interpolation.

## Not kept

| Idea | Result |
|---|---|
| The cache of small blocks (`transfer-cost.md`) | 74.4 µs without it, and 74 to 77 with it. Deleted. Transfers were not measured. |
| One thread in each witness process instead of four | A probe takes 2.2 ms instead of 2.4 to 2.7, and the service 2.5 cores instead of 3.5. Without pacing, p99 on one copy was 7.0 ms against 6.8, and 600 nodes need the four threads. |
| One batch of reads in flight in the witness instead of three | No change |
| 12 probes in flight instead of 4 | No change in p50, and 0.7 cores more in the witness |
| Time slices of 100 or 500 µs through `sched_setattr`, and `SCHED_BATCH` for background threads | In a cut, the WAL thread waits for a CPU 8% of the time instead of 14%. The p99 was within the noise, but mostly at its low end, so this deserves repeated runs. |
| Reno instead of BBR | 72 µs in one run, and no gain in another |
| Replies go out before frames, and wake the client thread | 0.3 ms less p50 for 2 µs. It applies only while gRPC has its own thread. |
