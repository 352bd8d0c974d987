# Releases compared

## 0.3.0 against 0.2.0

`f765487` alternating with 0.2.0 (`05a98b1`) on one idle 32-core virtual machine. That commit does not have `client_poll_interval` yet.
The values of a cell are the three runs in order, and latencies are in ms. No run had a violation or a failed call, and none
without a fault had a single-copy acknowledgement.

| Workload | Measure | 0.2.0 | `f765487` |
|---|---|---|---|
| `authorizations-rack-cut` | Steal, seconds of all CPUs | 119, 7, 4 | 31, 2, 1 |
| | Healthy p50 | 4.5, 2.8, 2.7 | 2.9, 2.3, 2.3 |
| | Healthy p99 | 11.7, 6.8, 6.8 | 7.9, 7.2, 7.8 |
| | The same at the leader | | 6.4, 4.4, 4.8 |
| | Solo p99 | 8.2, 5.8, 5.8 | 7.1, 6.4, 6.2 |
| | Catch-up p99 | 62.7, 21.0, 17.8 | 11.9, 10.5, 9.9 |
| | p99 of the second after the heal | 65, 20, 16 | 41, 29, 15 |
| | Stall in the cut | 84, 87, 84 | 85, 88, 83 |
| | Stall in the pause | 228, 258, 208 | 226, 159, 183 |
| | Paired after the cut (s) | 4.5, 3.4, 3.4 | 2.8, 2.3, 2.4 |
| | Paired after the pause (s) | 3.7, 3.3, 3.6 | 4.4, 2.3, 2.0 |
| | Node CPU (µs) | 79, 85, 85 | 81, 82, 81 |
| | Bytes written per payment | 2,133, 2,197, 2,201 | 1,784, 1,842, 1,856 |
| | Single-copy acknowledgements (millions) | 2.67, 2.60, 2.59 | 2.66, 2.57, 2.54 |
| `peak-payments --duration-s 10` | p50 | 8.4, 5.0, 5.0 | 3.7, 3.3, 3.4 |
| | p99 | 40.3, 16.2, 13.0 | 8.0, 7.5, 7.9 |
| | Node CPU (µs) | 38.2, 40.3, 39.9 | 37.5, 37.5, 37.3 |
| | Client CPU (µs) | 19.3, 19.8, 19.8 | 18.6, 18.6, 18.6 |
| `peak --rate 400000 --duration-s 10` | p50 | 20.0, 6.2, 5.7 | 8.9, 6.0, 6.2 |
| | p99 | 318, 64, 89 | 106, 31, 105 |
| | Node CPU (µs) | 21.2, 22.1, 21.7 | 19.0, 19.1, 19.1 |
| `authorizations --duration-s 40` | Payment p99 | | 8.1, 7.7, 8.1 |
| | The same at the leader | | 6.8, 5.4, 5.1 |
| | Get p99 | | 4.8, 5.2, 6.0 |
| | The same at the leader | | 2.6, 1.9, 1.9 |
| | Seconds at 10 ms or more | | 2, 3, 4 |
| | Bytes written per payment | | 2,128, 2,176, 2,188 |

Catch-up and `peak-payments` have half their p99. `peak` shows no gain. In the two quiet pairs, the healthy and the solo p99 are 0.4 to
1.0 ms **higher** than in 0.2.0. Gets have twice the 2.6 to 2.8 ms of separate quiet runs of 0.2.0. That time is outside the leader.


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

### Simulation seeds that fail at `92513d4`

Of the seeds 100000 to 139999, 136396 found that an idempotency key expired early: a segment whose last entries were lost
looked trimmed, because its offsets omit them. That is fixed. These did not pair again, the last two among the seeds 200000 to
209999. Other changes shift what a seed does, so each cause is now a scripted test.

| Seed | Cause | Test |
|---|---|---|
| 113874 | The survivor returned on a disk from before its forced recovery, after its peer had become an empty learner of the new generation. The simulated operator did not repeat the recovery, and the command would have restarted the group empty. | `survivor_on_a_disk_from_before_its_forced_recovery_keeps_its_log_in_the_next` |
| 129737 | With no free byte, the leader could not save the metadata with the new retention, and so did not adopt it. | `new_retention_reaches_nodes_whose_disks_are_filled_to_the_last_byte` |
| 136803 | A hold for a finished catch-up kept one group's trimmed records for 30 s, while two others lacked that space. | `receiver_without_space_compacts_the_entries_that_it_holds_for_a_peer` |
| 138269 | A fault of the simulator. A node yielded to its copy one second after the copy had stopped, and the operator had restarted only nodes that had yielded before. | `node_that_yields_after_its_copy_has_stopped_returns_with_a_restart` |
| 200286, 203602 | Between an election and its fence, the leader sent a full follower its whole backlog, whose WAL took the reserve. | `election_does_not_send_a_full_follower_its_backlog` |
