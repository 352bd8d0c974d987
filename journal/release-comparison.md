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
looked trimmed, because its offsets omit them. That is fixed. These did not pair again, the last two among the seeds 200000 to
209999. Other changes shift what a seed does, so each cause is now a scripted test.

| Seed | Cause | Test |
|---|---|---|
| 113874 | The survivor returned on a disk from before its forced recovery, after its peer had become an empty learner of the new generation. The simulated operator did not repeat the recovery, and the command would have restarted the group empty. | `survivor_on_a_disk_from_before_its_forced_recovery_keeps_its_log_in_the_next` |
| 129737 | With no free byte, the leader could not save the metadata with the new retention, and so did not adopt it. | `new_retention_reaches_nodes_whose_disks_are_filled_to_the_last_byte` |
| 136803 | A hold for a finished catch-up kept one group's trimmed records for 30 s, while two others lacked that space. | `receiver_without_space_compacts_the_entries_that_it_holds_for_a_peer` |
| 138269 | A fault of the simulator. A node yielded to its copy one second after the copy had stopped, and the operator had restarted only nodes that had yielded before. | `node_that_yields_after_its_copy_has_stopped_returns_with_a_restart` |
| 200286, 203602 | Between an election and its fence, the leader sent a full follower its whole backlog, whose WAL took the reserve. | `election_does_not_send_a_full_follower_its_backlog` |
