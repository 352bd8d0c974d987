# The final check of 0.6.0

All checks shared one machine with 32 cores, at a load of 30 to 130. All testers were models. Each row names its commit, because these checks led to six further fixes:
the acceptances of a base, the clock of a ledger without timers, two for clock jumps in a backup, [a hang](../bugs/disk_space/due-hold-hangs-leader-beside-full-follower.md), and
[the first hold after an upgrade](../bugs/time/first-hold-after-finalization-expires-early.md). No tester has seen the last three. Consensus has not changed since 3fa96d68.

| Check | Commit | Result |
|---|---|---|
| Histories with transfers, holds, consumers and restores, on the CAS service, etcd and MinIO | df253bd4 | 48 of 60 pass. **Ten have a wrong start of a consumer with `last_records`.** The six that were read are early, which fits the known issue. One has holds that expire 9 s late after corruption, which was not diagnosed. One is an error of the checker about the ID of a rejected credit. None has a loss. |
| The audit, with every scenario and transfers | df253bd4 | 4 seeds, no violation |
| The audit through the upgrade from 0.5.0 | df253bd4 | 2 of 4 seeds pass. In the others, a rack of 0.5.0 returned from old copies, and no group paired again. That fits [a bug of that release](../bugs/tails/displaced-holder-discards-current-tail.md). |
| The long model scenarios | 3fa96d68 | 68 of 70 pass. `reboot-solo` and `restore-entries-failed-leader` did not finish in 7 minutes on 3 threads. |
| The scenarios of a node's record, and 300,000 walks each with and without tails | 3fa96d68 | No violation |
| Simulator seeds, in equal parts of the six modes | 3fa96d68 to aa1a2c15 | **32 of about 115,000 fail**, and one hung. See below. |
| 108,000 further seeds | 02763666 | **32 fail**: 31 a check of liveness, and one with an early expiry. |
| `rack-cut`, `rack-cut-slow-witness` and `forgotten-leader` | 0ba9ce79 | No violation. `many-nodes` did not run. |
| The fuzzers, 4 minutes each | d89649a4 | Six pass. `transfers` found [one bug](../bugs/time/falling-timer-numbers-leave-hold-clock.md). `backup_file` makes the `parquet` crate panic, behind the file's checksum. |
| The three mutations and the packages of `.ci/run --release` | d89649a4 | Pass |
| `twinlog demo` from a fresh clone | 0ba9ce79 | Passes |
| 835 reproductions, without controls | 87fb12b0 | 826 pass or fail as expected. Six were [adapted or marked](review-of-changed-tests-0.6.md#the-last-changes), and two exceeded a limit of 400 s. `many_groups` did not pair its 100,000 groups in 75 s. |

`.ci/run --release` has not passed as a whole. Its reproductions lacked the Java client and the example ledger, which it now builds.
That change has not run. Of its 1,737 runs at 0ba9ce79, 1,672 pass and 50 fail as expected. Seven lacked those programs, and pass with them. The other eight fail:

| Script | Result |
|---|---|
| `two_copy_cursor_blocks_catch_up` | The group is not paired in time. It passed at 87fb12b0. |
| `outbox_blocks_trim_on_full_disk` | 51 MB of data files remain, and its limit is 50. It passed 6 earlier runs. |
| `attested_node_acknowledges_during_recover` | It passed, although it is marked as an expected failure. |
| `view_returns_lost_payment_before_finalization`, and its control | It prints its result under the name of another script, which pytest rejects. |
| The control of `unary_retries_collapse_node` | 1,247 successes/s of 4,756 |
| The controls of `expired_call_hints_own_node` and `local_rejected_credit_reuses_id_after_recovery` | A step before their check fails. |

A run of 4,000 storage seeds had neither failed nor ended after 38 minutes.

## Failing seeds

| Seeds | Failure | State |
|---|---|---|
| 28, such as `--transfers` 5002260 | A group is not paired within the bound. | Not diagnosed one by one. [Earlier ones](../bugs/testing/seeds-that-miss-a-time-bound.md) were slow steps of a catch-up on a small disk. |
| `--consumers` 5000121, `--histories` 5002201 | A cut leaves solo leaders in both racks. | The first is [a wrong clock](../bugs/time/wrong-clock-voids-takeover-claim.md) of the claim's writer. In the second, a node counted a peer that it had never heard as silent for 0 ms. So a claim was recent for only twice `max_clock_offset`, there 40 ms, and it replaced one of 71 ms. |
| `--backup` 5009460 | A snapshot lacks two idempotency keys. | By its trace, an error of the checker, which ignores a lost range that has only declines. The backup reports that loss. The checker of 0.7.0 counts such ranges. |
| `--transfers` 8005853 | A hold expires 283 ms early, after a clock step and a power loss of one node. | The leader's clock went from 450 ms behind to 450 ms ahead in its reboot. [Fixed in 0.7.0](../ledger/measured-downtime.md#holds). |
| `--transfers` 5009826 and 7001893 | A hang, and an early deadline | Fixed |
