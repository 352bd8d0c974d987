# What the fixes cost

## Pass 1

`twinlog bench --workload workloads/authorizations-rack-cut.toml`, alternating between `e2c283c` (0.3.0) and `fcd9f13` on an otherwise
idle machine with 32 AMD EPYC cores. Each cell has the three runs in order. No run had a violation or a failed call.

| Measure | 0.3.0 | `fcd9f13` |
|---|---|---|
| p99, healthy (ms) | 6.6, 6.7, 6.6 | 7.1, 6.5, 7.2 |
| p99, one copy (ms) | 6.1, 5.9, 5.7 | 6.6, 6.0, 6.8 |
| p99, catch-up (ms) | 10.6, 9.8, 10.1 | 8.9, 9.9, 9.8 |
| Stall in the cut (ms) | 79, 84, 86 | 83, 87, 85 |
| Stall in the pause (ms) | 164, 161, 178 | 152, 167, 176 |
| Paired after the cut (s) | 2.0, 2.1, 2.2 | 2.0, 2.4, 2.2 |
| Node CPU per payment (µs) | 68.9, 68.7, 68.9 | 71.9, 71.3, 71.0 |

`bugs/overload/waiting-call-pins-message.md` has the cause of the CPU time. Relays, TLS and later commits were not measured.

## Pass 2

The same method. No run had a violation or a failed call. CPU steal makes the healthy p99 of both versions higher than above, so it shows no difference.

| Measure | 0.3.0 | `6c5ca2cb` |
|---|---|---|
| CPU steal (%) | 12.4, 2.4, 2.0 | 2.3, 1.1, 0.0 |
| p99, healthy (ms) | 36.6, 15.5, 9.0 | 11.7, 10.5, 7.5 |
| p99, one copy (ms) | 14.5, 7.4, 6.7 | 18.4, 24.3, 14.8 |
| p99, catch-up (ms) | 22.9, 15.0, 18.1 | 32.8, 23.1, 24.9 |
| Stall in the cut (ms) | 123, 89, 81 | 102, 101, 101 |
| Stall in the pause (ms) | 207, 176, 203 | 226, 229, 239 |
| Node CPU per payment (µs) | 66.2, 70.4, 68.6 | 67.5, 67.1, 66.4 |

`record-per-batch.md` has the cause, and the figures on etcd and MinIO.

## Pass 3

The same method, with CPU steal of at most 0.1%. No run had a violation or a failed call.

| Measure | 0.3.0 | `08a99762` |
|---|---|---|
| p99, healthy (ms) | 10.0, 8.2, 6.6 | 6.9, 8.5, 7.1 |
| p99, one copy (ms) | 6.3, 7.2, 7.0 | 14.7, 15.7, 14.6 |
| p99, catch-up (ms) | 21.1, 9.3, 11.3 | 25.5, 23.8, 27.5 |
| Stall in the cut (ms) | 87, 82, 84 | 100, 99, 94 |
| Stall in the pause (ms) | 157, 169, 173 | 204, 215, 196 |
| Node CPU per payment (µs) | 68.6, 69.1, 68.8 | 66.4, 66.3, 66.2 |

## The other workloads, pass 4

`9f8c5068` on the same kind of machine, not alternating with 0.3.0, whose figures are in `release-comparison.md`. Each cell has the three runs in order.
No run had a violation, and calls failed only in overload. CPU steal was at most 2.2%.

| Workload | p99 (ms) | p99, one copy | p99, catch-up | Stall in the cut (ms) |
|---|---|---|---|---|
| `authorizations`, 40 s, payments | 7.3, 7.2, 7.1 | | | |
| Its gets | 5.1, 5.2, 5.0 | | | |
| `peak-payments`, 400,000/s | 12.4, 8.7, 7.9 | | | |
| `peak-payments`, 500,000/s | 12.3, 10.7, 13.5 | | | |
| `peak-payments`, unary, 100,000/s | 9.6, 9.4, 11.1 | | | |
| `peak`, 300,000/s | 10.4, 8.3, 7.3 | | | |
| `peak`, 400,000/s | 620, 108, 52.9 | | | |
| `many-clients`, 17 s | 9.7, 5.7, 5.7 | 45.9, 7.4, 7.0 | 63.8, 42.7, 42.0 | 307, 235, 247 |
| `many-clients --tls` | 13.4, 9.0, 7.5 | 45.0, 19.4, 17.2 | 39.1, 30.0, 43.0 | 345, 233, 264 |
| `authorizations-rack-cut`, unary, 50,000/s | 23.3, 20.9, 26.7 | 151, 178, 126 | | 275, 352, 232 |
| `many-nodes` | | 14.4, 14.7, 15.1 | 497, 460, 568 | 395, 330, 422 |

At 900,000/s, `peak-payments` completed 779,524, 774,170 and 805,321 payments/s.

At `daa3e68b`, `slow-node` had a p99 of 58 to 82 ms for 12, 11 and 11 s. `authorizations-rebuild` paired after 4.2, 4.3 and 3.5 s, with a p99 of
21.3, 28.0 and 38.7 ms in catch-up, and CPU steal of 0.9, 1.4 and 3.9%. An import of a million records took 4.5, 5.0 and 5.0 s.

## Pass 4

The method of pass 1. No run had a violation or a failed call. This host was slower than that of pass 3: the healthy p50 of both versions was 3.3 ms
at best, against 2.9 ms for `08a99762`. The p99 on one copy rose by more than that of 0.3.0, and the cause is not measured.

| Measure | 0.3.0 | `f1620f54` |
|---|---|---|
| CPU steal (%) | 10.6, 2.1, 0.3 | 5.5, 0.6, 0.1 |
| p99, healthy (ms) | 13.0, 8.0, 7.7 | 15.0, 7.9, 8.4 |
| p99, one copy (ms) | 9.6, 7.3, 6.7 | 21.3, 18.8, 19.2 |
| p99, catch-up (ms) | 26.7, 16.3, 11.7 | 48.8, 30.1, 27.3 |
| Stall in the cut (ms) | 95, 93, 88 | 111, 111, 103 |
| Stall in the pause (ms) | 214, 197, 192 | 302, 245, 226 |
| Node CPU per payment (µs) | 68.0, 72.1, 73.4 | 67.6, 70.4, 69.6 |

One run each of `rack-cut-limited-witness`, `rack-cut-late-witness`, `forgotten-leader` and `many-nodes` had no violation and no failed call.
Their longest stalls were 8.2 s, 12.5 s, 227 ms and 526 ms.
