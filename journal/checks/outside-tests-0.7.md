# Tests of 0.7.0 from outside

A model that wrote none of the code ran real processes on one machine, whose load average was 50 to 240 on 32 cores. So these runs judge safety and liveness, and no speed.
The first 31 runs used a release build of 3faf27e7. The others used development builds, with their assertions, of 12 later commits. The last 3 used 746000cb.

## Promises and episodes

[The history checker](../../testing/history-checker/README.md) replays every log, and compares each reply with it. These episodes and checks are new.

| Mechanism | Promise | Episode or check |
|---|---|---|
| Relays and batched reads | No acknowledgement without a majority of the store, or through a relay alone for over a period | `relays`: a split store, and relays that fail, lag or lose the store |
| The claim, notices and the leader rack | Every group serves within 3 s of one fault, and no call of the client library times out | `availability`, `leader_rack`, and one run on 52 nodes for the delegates |
| The barrier and the pacer | The loss of the winning rack during the catch-up reverses no credit | `barrier`: a link of 0.4 to 5 Mbit/s, flaps, restarts and moves |
| The repair | It restores the sum, and ignores the rules of accounts | `reversal` |
| A rebuild | Credits, snapshots and the backup stay right, and the group pairs | `rebuild`, `holder_loss`, `lost_rack` |
| Bypass epochs | As in a pair, one fault loses nothing and needs no operator. `min_copies = 2` succeeds. | `bypass`, `slow`, and `SLOW=1` with every other episode |
| Ledgers | Only transfers within a ledger change it, by the state, the minimum and `held` of each account | The model, in every run |
| A payment's identity | One event for each transfer or decline, its debit on each credit, and the right outcome for each key | `check_payments.py`, in every run |
| The scan index | A scan returns the state at its end, with or without `only_balances` | Every run with small files |
| A divided backup and restore | All parts give one snapshot, with its ledgers, also after a kill | Up to 3 and 4 parts, in every run with a backup |
| The rolling upgrade | All of the above hold in it, and through a step back | `upgrade` on all three stores |

## What ran

| | Count |
|---|---|
| Runs of 1 to 4 minutes, on 2 to 8 nodes and once on 52 | 109: 72 on the CAS service, 25 on etcd and 12 on MinIO. 82 passed at once, and the others are explained below. |
| Recorded attempts, and acknowledged appends | 6,916,334 and 1,221,218, of which 346,838 had one copy |
| Credits between groups, reversals, and snapshots | 362,451, 266 and 10,662 |
| Compared payment events, declines, debits and outcomes | 165,477, 181,535, 486,692 and 73,577 |
| Episodes, and those that began in a bypass | 655 and 194 |
| Lost racks after a cut, wiped directories, power cuts and restores of a backup | 80, 368, 247 and 73 |

`run.py 7133 180 barrier` is such a run. Its seed repeats the settings, but not the timing.

No run lost an acknowledged write, applied one twice, read a stale value or changed the sum of a ledger. Three scripts ran beside the checker, without a violation:

- `migrate` from 0.5.0 under transfers, with the cluster paired, cut, beside a dead node, and in a drain: 37,913 calls.
- The rebuild of four groups of 170 MB on several nodes, through two kills and a cut: 41,004 calls.
- Seven kinds of read by a restricted name showed no hidden payer, payee or amount, and `manage` was required where the manual says.

## Faults of the product

| Found | Result |
|---|---|
| If a frozen payer rejected a refund, the next refund paid the payee that had rejected the payment. | Fixed: the credit of a refund names no payer. |
| The manual said that a bypass waits for either its leader or its holder if both fail. After a crash it needs the holder, and after a power loss both. | It is inherent. The manual and the known issues now say so. |
| While the racks' clocks disagree, a consumer that starts before a takeover from a tail repeats records. 0.6.0 does too. | Open: `late_consumer_start_replays_records_with_wrong_clock` |

## Other failed runs

| Verdict | Runs | Cause | The checker now |
|---|---|---|---|
| `wrong_consumer_start` | 5 | The known early start: all active replicas had rebooted before the group answered. In one run the consumer started 1.3 s after the nodes. | Accepts a start that is early by at most its delay, and only then. It accepts no skip. It still reports the fifth, in which only the survivor had rebooted, beside a fenced peer. |
| `wrong_logged_flag` | 3 | A forwarding node of 0.6.0 drops `logged_on_one_copy`. A producer's logged refusal for two copies can get that flag too. Both err toward an unknown outcome. | Accepts these two cases. |
| `reversed_credit` | 2 | A survivor restarted, and with `shard.tail_takeover` its peer appended the tail, which the known issues name. | Exempts that setting beside restarts. Both seeds pass without it. |
| `late_expiry` | 1 | Each read of a data file took 700 ms. | Omits such seconds. |
| `unanswered_call` | 1 | The machine had paused that node for over 2.4 s. | Is unchanged. |
| Others | 12 | The checker lagged behind a new field or rule, started relays with S3, kept a learner in a recovery, or took the wrong generation for the ID of a rejected credit. | Is corrected. |

The earlier history of `upgrade` with seed 1 and `wrong_consumer_start` no longer existed. That seed reboots every node three times, and a new run had six early starts, each within that bound.
So it was most likely the same known issue. Only some of the failed histories were checked again after their correction.

Two checks were weaker than they looked. `mutate.py` got `wrong_logged_flag` for every case, so that case could not fail. And the check of availability missed three of four outages of 4 s, because the load can pause in a group. Both are corrected.

Not run: TLS under faults, memory images, 1,000 clients, and anything on separate machines. These changes to the checker have had no second reader.

## Open bugs that now have a test

`evacuated_rack_return_stops_credits` and `lost_cut_stops_credits_of_rebuild` fail as expected, and their controls pass. The episode `barrier` repeats the loss of `rack_cut_then_rack_loss.py`.
The full holder, the two full disks, the reverted leader and the withdrawn times of a backup were not tried.

## Restored tests

These are the rows of [the review](review-of-changed-tests-0.7.md).

| Test | Now |
|---|---|
| `lose_rack_while_node_is_down` | A new test has the earlier schedule, and requires a complete repair and conserved money. |
| `drain_of_the_only_intact_copy_loses_nothing` | The wait is needed, because `finish` waits only for moves that have started, and this one follows a repair. It is now 5 s instead of 15. |
| The WAL tests of versions 4 and 5 | `corrupt_or_zeroed_end_of_a_wal_with_one_copy_loses_nothing_or_makes_the_migrated_disk_old` |
| `scripts/tail-faults` | The episode `holder_loss` wipes, restores, corrupts and clones a holder. T9 still has no reproduction on real processes. |
| The control of `rack_loss_reverses_credit_of_pair_in_one_rack.py` | It requires 101. |
| `last_node_resynchronizes_as_early_as_the_first`, `Fixture::finalize_upgrade`, the spread of remote holders, the empty node of format 5 | As the review proposes |
| `follower_without_space_waits_for_neither_...` | It requires the pairing again, within `max_rejoin_delay` of the catch-up. |
| The simulated hang of a node | Four bounds apply to every seed again. The stall keeps its median of 180 ms and its maximum of 230. |
| `schedules_are_valid_repeatable_and_use_every_kind` | 15% of the schedules limit the rack link. The other draws of each seed are unchanged. |
| The hold checker of `twinlog bench` | **Not restored.** Its history does not say whether the clocks are equal. The history checker compares each timestamp and deadline with the one real clock. |
| A grant of `id` ends the refusal of `migrate` | **Not restored.** It needs a new fixture from release 0.5. |

These tests changed later, and the same reader checked them.

| Test | Verdict |
|---|---|
| `outboxes_of_followers_stay_within_the_memory_of_their_node` | As strict. Its range follows the size of a credit, and is as narrow. |
| The smallest page of the simulator's continuous backup | 1,536 bytes were an eighth too many for entries that grew by a third. The tests pass with 1,365. |
| The refusal of a restore after a decline, and the kind in `minio_backup_under_faults.py` | As strict. The first has one more case. |
| The transfer fixtures ignore `Record.payment` | As strict as before. Nothing checks the events that are derived from those old entries. |

## The second series

Another model that wrote none of the code tested f531ad97 to a13ba024, nearly always with development builds, at a load average of 30 to 260. It judged no speed.

| Mechanism | Promise | Episode or check |
|---|---|---|
| TLS | Renewals, revocations and a new CA stop no group, a revoked client loses its access, and each record names its writer. | `certificates`, `TLS=1` |
| Background turns | Crowds of waiting reads and of holds with one deadline get right answers. | `crowd_weight`, in every run |
| The reply queue, overload control | Each call of 300 streams gets one reply on its own stream, and no refused call is applied. | `overload` |
| Thread pinning | Only the two threads stay pinned. | Active in every run. In 100 samples of all nodes they were pinned a fifth of the time, and no other thread twice in a row. |
| The relay's read of all etcd members | As for any relay | `relays` with `STORE=etcd3`, whose members are isolated or delayed. The relay has no metric that shows which path a read took. |
| Credits in a bypass | After the loss of the leader and its holder, the repair is complete despite trims. | `bypass_loss` |
| WAL parity | One bad page on every node at once loses nothing. | `wal_pages`. `small_files` now stripes a part of the files. One run each had power cuts and really full disks. |
| Shared payers and references | Every record, event and debit is as before, also after a compaction or a restore. | Receipts under the idempotency key, in every run |
| Closes and statements | They equal the replayed logs, also from the archive, after a `prune`, and in a restored cluster. Each total is 0. | `check_closes.py`, `archive.py` |
| A divided restore | It survives kills and reboots of its nodes, and keeps writers, events and the rules of accounts. | `restore.py` |
| The status, the health port, `slow_stages` | They match a cut, a one-way cut and a stopped rack. The stages fit into their call. | `status` |
| A file of transfers | Each row is paid once. | A script paid 58,000 dependent rows through kills of the command and of nodes, with concurrent runs, and the balances were exact. 113 variants of two files were read rightly or rejected. |

| | Count |
|---|---|
| Runs of 1 to 5 minutes, on 2 to 8 nodes | 197, of which 141 passed at once. 38 were upgrades from 0.6.0 with a step back, 13 had three members of etcd, and 11 had TLS. Only four short ones ran on the last commit. |
| Recorded attempts, and acknowledged appends | 8.1 million and 1.3 million, of which 311,000 had one copy |
| Episodes, forced recoveries, reversals and restores | 849, 245, 812 and 144 |
| Compared closes, lines of statements, and statements with `--backup` | 7,698, 194,405 and 3,877 |

`run.py 8214 70 recovery,survivor_loss,wal_damage,refill`, with a backup and many trims, is the run that found the first of the faults below. About 40 runs failed only for the third.

No run lost an acknowledged write, applied one twice, read a stale value or changed the sum of a ledger.

| Found in the product | Result |
|---|---|
| After a forced recovery, a trim interrupted the backup's new series, and `backup compact` dropped 99 committed records from the archive's index, so that statements across them fail. | [Fixed](../bugs/backup/archive-drops-records-of-interrupted-series.md). The run was not repeated, but its backup has no gap once a file names the indexes of its marks. |
| `transfer-file` paid 1.00 for the row `2,bank,bob,1,250.00,`, because it ignored a surplus empty cell. | Fixed in ebbea39b, with three weaknesses of the batch's record: a concurrent run reported that nothing was paid, a forced recovery could lose the record, and a raised window could admit a second payment. The last two were found by reading. |
| The statement's line for the remainder of a rejected credit named a payee that the account had not paid. | Fixed in 752c7b9d |
| The capture of a hold that was opened from a rejected credit had the reference and the payer of that credit. | Fixed in 2dc1d716 |
| A takeover that appended a tail and lost its election logged nothing. | It logs `tail_appended`. |
| With TLS, a clock before the start of a certificate's validity cuts its node off. | It is inherent, and now in the manual. |
| A consumer starts early after any election of a replica that has rebooted while the racks' clocks disagree. | The known issue named only a takeover, and is corrected. Its test covers only that case. |

The other failed runs were errors of the checker: it lacked `writer`, passed a flag that `backup verify` does not take, took the wrong generation for a rejected credit, read statements before a compaction or beyond a slow clock,
expected `previous_offset` on a hold from 0.6.0, did not count one kind of restart as downtime, rewrote MinIO's password file, did not accept the known early start after the reboot of a survivor,
and did not know the backup's `recovery` rows, the repair's suspense keys, or the corrected end of a hold. Eleven further runs had an invalid node setting, and are not counted.
Not run: the rebalance by load, access lists under faults, memory images, Java, and separate machines. These changes to the checker have had no second reader.
