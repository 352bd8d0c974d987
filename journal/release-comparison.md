# Latency of format version 2 against 0.1.0

The safety work of 0.2.0 must not raise the p99. All runs alternate the two releases on one 32-core machine whose host
has other tenants, with `payments.toml` and `rack-cut.toml`. No run had a violation or a failed call.

| Commit | Measure (ms) | 0.1.0 | New |
|---|---|---|---|
| `ed9a1f4` | `payments` p99 | 7.4, 6.0, 5.4 | 7.6, 6.6, 6.2 |
| | Catch-up p99 | 12.9, 13.7, 8.6 | 20.5, 17.0, 16.3 |
| `8b72acf` | `payments` p99 | 11.2, 6.8, 4.5 | 11.0, 7.7, 5.1 |
| | `rack-cut` p99, whole run | 23.7, 12.2, 8.4 | 23.3, 12.7, 7.0 |
| | Catch-up p99 | 23.1, 11.7, 8.3 | 56.5, 19.1, 10.5 |
| | Catch-up p99 without the order by exposed bytes | | 19.8, 19.1, 12.4 |
| | Stall | 262, 247, 244 | 88, 82, 80 |
| `92513d4` | `payments` p99 | 9.3, 10.4, 6.6, 5.1, 4.6, 4.0 | 9.3, 8.5, 6.1, 5.2, 4.5, 4.1 |

The p99 follows the time that the virtual CPUs wait for the host, from 4 ms at 2 s per run to 10 ms at 88 s. Three runs
cannot resolve 10%: the first two sets suggested a loss of that size, and the third set, of six, shows none. Node CPU per
write is about 4% higher, and the largest node 30 MB larger.

Catch-up has a higher p99 in all six pairs of runs. The guess that catching up the most exposed groups first causes it was
wrong: without that order the p99 is about as high, and the loss was there before the order. The cause is not known.

## Simulation seeds that fail at `92513d4`

Of the seeds 100000 to 139999, 136396 found that an idempotency key expired early: a segment whose last entries were lost
looked trimmed, because its offsets omit them. That is fixed. These do not pair again, and are open:

| Seed | Symptom |
|---|---|
| 113874 | The survivor seems to return on a disk from before a forced recovery. |
| 129737 | Both disks stay full, and retention trims nothing. |
| 136803 | A node that is not full keeps 100 KB of a trimmed group, and refuses two snapshots. |
| 138269 | A forced recovery stays in progress. |

With the fix, 200286 and 203602 of the seeds 200000 to 209999 do not pair again either. They are not analysed.
