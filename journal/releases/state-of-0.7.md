# The state of the work on 0.7.0

Times are in ms. The [runs on separate machines](../cluster/full-size-0.7.md#the-fourth-series-7a3de9ef) are single runs of 7a3de9ef with 8 relays, and that of 1,950 nodes is of ddb3ed25. The hosts differ between series, so only the ratios compare.

## The rack cut

| Run | Measure | 0.6.0 | Now | Target | What stands in the way |
|---|---|---|---|---|---|
| 600 nodes, CAS service | p50 on one copy over healthy | 7.0 | 2.13, and healthy 1.08 times the floor | 1.8 | The wait for the witness is 6.5, where its two round trips take 3.6. The leaders wait for a core. |
| | The same for p99 at the leader | 3.8 | 3.0 | 1.8 | The same. The clients' p99 is 15 healthy and 26 on one copy, and the floor's 13. |
| | p99 of the worst second | 445 | 103 | 150 | Met |
| | All paired after | 2,900 | 1,010, with transfers about 2,000 | 1,000 | The transfers saturate those machines. |
| 600 nodes, etcd | p50 on one copy over healthy | 13 | 3.05 | 2.5 | [etcd's leader](../witness/all-member-reads.md) returns all values, and uses 3.7 cores. |
| | Worst second, failed calls | 2,067, 73 | 189, 0 | 400, 0 | Met |
| 600 nodes, transfers | A real partition, and a rack's power loss | | No violation, stalls of 2,400 and 574, 128 calls refused | | The partition spread for 2 s and [split the leaders](../protocol/hung-leader.md). Bypasses followed each heal. |
| 1,950 nodes | p50 on one copy over healthy, failed calls | 55, 8.4% | 1.85, 0 | 2.5, 0 | Met, at 20,000/s |
| `node-shape` | Stall of the cut | About 135 | 71 to 74 | 80, with p99 under 10 | Not repeated with [the last pacing](../protocol/catch-up-pacing.md) |
| | A leading node hangs | | 129 to 139, on a busy machine | 150 | [The simulator now has 119 to 129](../protocol/hung-leader.md), and up to 157 on shared hosts. No real run has that change. |
| | The leaders' rack hangs | | 146 to 169, on a busy machine | 150 | The first commit takes 34. |
| `transfers-node-shape` | Credit p99 in the catch-up | 753 | 260 to 286 | 200 | [The barrier](../ledger/credits-after-their-debits.md). The faster growth of the rate suggests 50 less, and is not measured. |
| `limited-link` | Failovers, use of the link, p99 over healthy | | 0, 83%, 3.4 to 3.8 | 0, 70%, 2 | Probably the shared disk. A run with `--dir` on a tmpfs of a quiet machine would tell. |

Not run at full size: payments through a real partition and a power loss, leaders in both racks with payments, and higher rates at 1,950 nodes. One transfer for many small groups is not built.

## Slow machines and rebuilds

| Measure | Now | Target | What stands in the way |
|---|---|---|---|
| [A slow machine leaves the commit path](../protocol/bypass-epochs.md): p99 of each second from the third on | On 40 machines, against 8 to 9: throttled disks 9 to 14, starved CPUs 10 to 17, delay 10 to 12, 20% loss 9 to 13. With 3% and 5% loss mostly 9 to 14, and single seconds 28 to 53. | Twice the healthy p99 | Light loss is found after 2 to 4 s, and its episode can lapse. The rules against the 90 episodes after a heal of 600 busy nodes have only unit tests. |
| Rebuild of 267 GB, from 5.6 GB on 28 machines | 11 minutes, p99 14 to 26 against 6 | 10 minutes, twice | [The source with four groups](../cluster/rebuild-from-many-to-many.md), whose steady rate suggests 9.5. It needs a longer run. |
| [1,000 subscribers; many producers](../node/background-turns.md) | p99 8 to 9; 7 | No delay | |
| Holds with one deadline | p99 6 to 14, against 5 to 8 | No delay | The expiry takes half of the thread. |
| [1,000 clients](../clients/many-clients.md) | With half a core per node, 58 to 67% of the calls succeed, instead of none. | `OVERLOADED` instead of timeouts | The wait for a socket's turn is not counted. |

## The commit path

| Workload | Measure | Now, over 0.6.0 | Target |
|---|---|---|---|
| `transfers-node-shape` | CPU per call | 0.50 to 0.58 with the profile-guided build, 0.66 to 0.73 without | 0.6 |
| | Bytes per call | 0.92 to 0.95 | 0.85 |
| Saturated payments | Rate | 1.11, in one run with parity | 1.4 |
| Saturated transfers | Rate | **0.90 to 1.18 by default**, and 1.45 to 1.56 with parity | 1.6 |

That comparison is in [the commit path](../node/commit-path.md#the-commit-path-of-070). Thread pinning, a fifth of the first gain, needs eight CPUs.
[The regression of saturated transfers](../storage/bytes-of-a-transfer.md) is removed. [Parity in the WAL](../storage/wal-parity.md) is off by default, because it survives less corruption. Without it a call writes 3,700 bytes, and the disk is the suspect again.

[Through a rack cut](../node/transfers-through-a-cut.md), on a quiet machine and without profile-guided optimization:

| Workload | p99 healthy | On one copy | In the catch-up | Failed calls | What stands in the way |
|---|---|---|---|---|---|
| `transfers-full-rate`, one run of 1f1f47cf | 287 | 303 | Timeouts | 1.8%, and 10,861 unknown. With parity 0.7%, and 1. 0.6.0 had 3 to 6%. | A survivor's thread has 49 µs per call, and needs about that. The healthy p99 is 15 to 30 on tmpfs, and not explained. The targets are 10, 20, 20 and none. |
| `authorizations-rack-cut`, at f531ad97 | 6.1 to 6.8 | 8.6 to 14 | 15 to 27 | None | The survivors' threads are full in the catch-up. 0.6.0 is no faster. The target is 10. |
| The same with 50,000 unary calls/s, one later run | 5.6 | 6.4 | 16 | None | The same |

Python and Java take 1.5 and 2.4 times the CPU time of Rust for a transfer.

## 80 TB and the ledger

| Part | State |
|---|---|
| [Scans](../storage/scan-index.md) | They no longer grow with the history. The index costs 12% of the saturated rate on large groups, against a budget of 3%. |
| [Divided backup and restore](../ledger/divided-backup.md) | One process restores 221 MB/s to 8 nodes on one disk. On separate virtual machines, 16 processes back up 89 and restore 60 MB/s each, against 200, at 89% and 79% of linear. No restore under kills was compared at 5 GB per node. |
| [The archive](../ledger/archive.md) | A statement reads under 0.01%. [The gap after a forced recovery](../bugs/backup/archive-drops-records-of-interrupted-series.md) is fixed. Its entry has an unreproduced case of lost records that stay, and the simulator still accepts any gap in a trimmed range. |
| [Placement](../cluster/rebalance-by-size.md) | By size and by write rate |
| Ledgers, account rules, a payment's identity, card holds | Built in all interfaces. They add 7% to a transfer's instructions, against a budget of 5%. An entry is parsed about ten times. |
| [The day's close](../ledger/days-close.md) | Built in all interfaces. One reader undoes 280,000 transfers/s, so at full load a close takes about half as long as it is late. |
| [Operation](../node/observability.md) | Built: the health port, the first line of the status, the stages in a reply, and the panels |
| [A file of transfers](../ledger/transfer-files.md) | Built. Its first version paid 49,000 to 63,000 rows/s, against 100,000. Run `scripts/measure-ledger` on a quiet machine for the current one. |

## Next steps

1. Separate the parity's gain from that of smaller WAL files, and find where a healthy `transfers-full-rate` waits on a disk. It has a p50 of 46 there, and 5 to 8 on tmpfs.
2. Keep the leaders in one rack when a cut spreads (`cut_that_reaches_some_nodes_first_leaves_all_leaders_in_one_rack`), and repeat the run with transfers at full size for the bypasses.
3. Restore the checks that [the third review](../checks/review-of-changed-tests-0.7.md#the-third-series-of-changes) found weaker. Decide whether a rebuild's trims and a bypass's loss of leader and holder may stay: both are windows that 0.6.0 lacked.
4. Run on a quiet machine: `node-shape-leader-faults`, `limited-link` on tmpfs, `scripts/measure-ledger`, and `scripts/measure-restore` with kills at 5 GB.
5. Run `.ci/run --release`, which never has as a whole. Of 863 reproductions at 1f3b3d66, 12 failed on a busy machine. Nine are fixed; `many_groups`, `subscriptions_starve_after_failover` and `metadata_requests_delay_payments` need a quiet run.
6. Format 7 has no fixture. The documents have about 92,000 words, against a limit of 88,000, and the known issues are not yet grouped by their triggers.

## Open bugs without a test

| Bug | Evidence |
|---|---|
| [A small disk](../ledger/advancing-repair-cursor.md#small-disks-in-random-seeds) catches up in steps that take longer than the simulator's bound, or stays full of its manifest or memtable. | 4 of 1,200 seeds of `--slow-nodes` (3236, 3501, 3987, 4172), and `--transfers` 20322 in 2,000. `--backup` 1904 in 4,000. Seeds shift with each commit. |
| Failures that did not repeat, and have no diagnosis | Transfer seed 160, `new_node_relieves_a_full_node`, and a `Pending` credit in `channel_to_a_group_that_has_lost_both_copies_stops_until_it_is_repaired` |
| A repair stayed incomplete after both replicas were wiped. | One of 6,000 seeds of `--slow-nodes`. It did not repeat in about 2,100 later ones, or in 360 that wipe two nodes of a bypass. |
| After two hangs of single nodes, a third failed calls for 2 s, and credits waited for 46 s. | One of six runs of [`hung-payee`](../clients/many-clients.md#a-hung-node-and-the-other-groups), without logs. The times suggest the barrier's timeout. |
| A catch-up below 1 Mbit/s takes over a minute if the load and the heartbeats nearly fill the link. | [The simulator](../protocol/catch-up-pacing.md#a-link-below-1-mbits). `rack_cut_then_rack_loss.py paired` was not repeated. |
| A reverted leader can keep another entry at a committed position. | [From reading](../bugs/rollback/deposed-survivor-keeps-reverted-entry.md) |
| A backup withdrew 300 ms of restorable times after a forced recovery. | `--backup`, seed 9300125, which no longer repeats |
