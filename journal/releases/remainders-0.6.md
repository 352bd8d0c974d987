# What remains of the fixes of 0.6.0

The open bugs with a test are in `docs/known-issues.md`. This page has the rest. All testers and second readers were models.

## Open bugs without a test

Most are from reading the code.

- Each rewind of a cursor adds 237 bytes to the node's log, without a rate limit. The plan of `recover` does not compare a tail with the free space.
- The CA file of an S3 store is not reloaded while it lacks an issuer that a list may revoke.
- A forwarding node can fetch a new version for an attempt that a client of 0.5.0 has abandoned.
- `last_records` counts from up to 250 ms after the call.
- Steps of the clocks of up to 50 ms count as age. `restore --until` follows the clocks during a jump that the copier's clock shares,
  and during one of up to 2.5 s between two runs, or together with a restart.
- A credit that arrives between a long pause and its confirmation extends holds by that pause.
- A step back of over 1 s withdraws the times of `--until` since any earlier step forward.
- Release 0.5.0 logs no seal before a trim in the millisecond of a time mark, so a snapshot from up to one round earlier can have that trim.
- The `parquet` crate panics on some malformed files. Only a file with a valid checksum reaches it, so that takes a forgery.
- Refund IDs that the example ledger has used before 0.6.0 are bound to no order.
- `unary_retries_collapse_node` failed once on a busy machine. It and its control passed three times each on 0.5.0 at a load of 63. It measures the capacity 30 s before
  the overload, so a change of the machine's load is the likely cause. That is not shown.

## Tests that a second reader found weaker

| Test | To restore |
|---|---|
| `replay_pays_in_doubt_credit_twice` | It deletes `credits-repair` to lose the records. Corruption would need no operator. |
| `check_credits_of_trimmed_group_in_cut` | It no longer shows a trim without an operator. |

[The tests that 0.5.0 had loosened](../checks/restored-tests.md) are listed separately.

## Checks that did not run

- `tail_in_the_other_rack_sets_the_repair_cursor_of_the_partner` and
  `client_with_metadata_from_before_the_finalization_uses_cursor_versions` did not run on the code before their fixes.
- The model has neither the choice of the holder's rack, nor the cursor for a repair, nor the generation fence, nor cursor versions. The simulator has all but the last.
- The claim, the copies of debits and the overdue holds are simulated, but not in the model. [The final check](../checks/final-check-0.6.md) has the long scenarios.
- A reboot during a rebuild in a move, and a campaign beside the old disk of a follower in a withdrawn move, are still only in the walks. With the new store or the backup in the setup, neither search finished in 400 s on 3 threads.
- Most Rust tests of restricted names and of memory reservations, and the unit tests of the claim and of the routes of credits, were never seen to fail. Their scripts were.
  `pauses_of_all_nodes_count_for_retention` passes without its fix.
- At 150,000 payments/s, three runs had no false failover after the claim. The peak rate was not checked, and one of two overloaded runs of a debug build failed over.
- Except for the three of `.ci/run --release`, the new and the moved mutations ran only with `--dry-run`.
- Never seen to fail without their fix: the unit tests of `reports/copies.rs` and `time_arguments.rs`, the scripted model test of tails, the etcd test of the node's clock,
  and Java's assertions on `withTimeout`.

## Seeds and leads

- [About ten seeds](../bugs/testing/seeds-that-miss-a-time-bound.md) miss a time bound, most of them in the steps of a catch-up.
- A healthy move at 8 MB/s exceeded `--stall-timeout 3s`.
- By reading: `cluster recover` retires replicas without checking that the kept node reaches the remaining holders. It then times out, and deletes nothing.
- At a load of about 200 on 32 cores, `many_groups` did not pair in 75 s and `subscriptions_starve_after_failover` had 28 late records. Each passed its one run at a load of about 60.
- At a load of 100 to 200, `forwarding_in_a_cut`, `cancelled_forwarded_reads` and two other scripts failed once each on 80e3d96d, and passed their next run at a load of about 80.
- Two replicas with corrupt pages at different positions of WAL files of version 5, and a torn write, once stayed unpaired. A node that restarts during a cut can skip the claim.
- A survivor that rebooted without its peer extended holds by up to 32 s. A backfill sends 128 KiB per flush of its holder, and can take minutes under load.
- If `credits-repair` is released and set again within 2 s, a trim may make a repair incomplete.
- Two of 233 round trips of an export differed from a later scan in one or two accounts, probably by the expiry of a hold. That is not shown.
- A paused leader that was attested with `--stopped-node` once accepted a trim before it learned of the recovery. The repair was then incomplete.
  By reading, that equals a trim just before the recovery, which no cursor can prevent unless a credit has relied on a tail. The repair refuses, and its alert stays on.
- `--histories --seed 4009549` at ffce2650: a repair is incomplete, which the checker does not expect. The destination had trimmed before `finalize-upgrade`, after the time in the source's recovery mark.
  That time is the last applied one, and so can precede the first lost record, from which the checker counts. The refusal is safe, and the checker is unchanged.
- A forced recovery skips the tail of a failed holder only if it was not retained at the plan, and so protected no write. A move from an outdated copy may let a node accept its old disk after a loss of the store.
- `--backup --seed 7355` at b561ea11 lacked idempotency keys, probably
  by a read of a base that f4c64744 removed.
- A leader ignores the tail budgets of the two candidates in its own rack, although `--safe-to-stop` needs only one of them to have space.
- More than 16 clock steps share the largest shift.
- With `disk_full` on both replicas of an unrelated group, a repair failed once with "can still commit credits".
- While a dead peer is being replaced, its holder counts as safe to stop, although credits rely on that tail.
- A rewind beside other committers retries without a back-off, and `cursor set` times out at a round trip of 1.6 s.
- A rerun of a finished `replace-rack` that has renamed the rack would remove a node that was added later, and is draining for maintenance.
- A base may restart without end behind a slow link.
- One of about 9,000 forked Python children had not finished after 7 s, at a load of 114.

## Rollbacks

- Not built: [a third flush in each paired commit](../protocol/wal-position-keepers.md); the bounds of each key run.
- The model has neither [the wait for a second node](../bugs/rollback/restored-store-elects-fenced-replica.md) nor the origin of a restart marker, and the simulator has no term of the store. The identification of a file system by its UUID has not run.
- Not examined: the entries that the plan of `recover` omits, a corrupt request to etcd without TLS, delayed announcements on MinIO, and a CAS process that is restored within 1 s.
