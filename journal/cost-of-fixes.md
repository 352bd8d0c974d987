# What the fixes of pass 1 cost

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

`bug-waiting-call-pins-message.md` has the cause of the CPU time. Relays, TLS and later commits were not measured.
