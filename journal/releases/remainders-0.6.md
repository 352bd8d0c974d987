# What remains of the fixes of 0.6.0

The open bugs with a test are in `docs/known-issues.md`. This page has the rest. All testers and second readers were models.

## Open bugs whose fix is designed

- `repair_cursor_blocks_catch_up` is an outage that the cursor for a repair has caused. Setting it only for a tail in the survivor's rack
  [created money](../bugs/tail-leaves-other-rack-without-repair-cursor.md), and was undone. Its [journal file](../bugs/repair-cursor-blocks-catch-up.md) has the remaining options.
- No shard calls `Replica::prepare_campaign` since [the claim](../protocol/takeover-claim.md). It remains to be removed from the consensus core and the model.

## Open bugs without a test

- Each rewind of a cursor adds 237 bytes to the node's log, without a rate limit. The plan of `recover` does not compare a tail with the free space.
All but the last are from reading the code.

- A cursor change without a `cursor_version` is not protected against a delay on the client's link. A pending one whose reply was lost can apply again after a failover.
  A forwarding node can fetch a new version for an attempt that a client of 0.5.0 has abandoned.
- A proxy that holds a keyed append for a whole idempotency window repeats it.
- `tail --cursor` can skip what the reader of its pipe has buffered. `last_records` counts from up to 250 ms after the call.
- A client without a call or a consumer finds no node after all nodes are replaced. A fix broke `only_a_lasting_stall_requests_metadata`.
- A step of both racks' clocks during a reboot of both replicas counts as age, as do steps of up to 50 ms. `restore --until` follows the clocks during a jump that the copier's clock shares,
  and during one of up to 2.5 s.
- A successor that reboots, and then leads without a clock reading of the former leader, counts the difference of their times as age.
  One that receives the last time mark late extends holds by that delay. So does a credit that arrives between a long pause and its confirmation, by that pause.
- A step back of over 1 s withdraws the times of `--until` since any earlier step forward. A restore to a time before a backup's first run requires every removed access list.
- A timed hold that is made from a rejected credit drops its headers.
- Refund IDs that the example ledger has used before 0.6.0 are bound to no order.
- `unary_retries_collapse_node` failed once on a busy machine. It and its control passed three times each on 0.5.0 at a load of 63. It measures the capacity 30 s before
  the overload, so a change of the machine's load is the likely cause. That is not shown.

## Tests that a second reader found weaker

| Test | To restore |
|---|---|
| The simulator's `delete_repair_cursors` | It runs only while a group is unpaired or unchecked, but so still hides `repair_cursor_blocks_catch_up`. |
| `replay_pays_in_doubt_credit_twice` | It deletes `credits-repair` to lose the records. Corruption would need no operator. |

These have no second reader: `tail_commits_no_record_that_remains_in_its_pipe`, which expects the exit status 1; the two tests that replace `cluster_of_format_version_5_gets_no_cursor_version`;
`check_credits_of_trimmed_group_in_cut`, which now deletes `credits-repair` before its trim; and the Python tests of dropped replies in e7c824aa.

## Checks that did not run

- No tester has tried the commits after fe44623a. `tail_in_the_other_rack_sets_the_repair_cursor_of_the_partner` and
  `client_with_metadata_from_before_the_finalization_uses_cursor_versions` did not run on the code before their fixes.
- The model has neither the choice of the holder's rack, nor the cursor for a repair, nor the generation fence, nor cursor versions. The simulator has all but the last.
  `tail-corruption`, `tail-memory-reverts`, `tail-rebuild-rejoin` and `tail-snapshot` did not run after the changes to the deletion of tails.
- The new and the moved mutations ran only with `--dry-run`. No stored cluster of format version 6 exists yet.
- Never seen to fail without their fix: the unit tests of `reports/copies.rs` and `time_arguments.rs`, the scripted model test of tails, the etcd test of the node's clock,
  and Java's assertions on `withTimeout`.

## Seeds and leads

- `--transfers --seed 10594`, just before 883229a5: a full follower keeps refusing snapshots. `--backup --seed 7355` at b561ea11 lacked idempotency keys, probably
  by a read of a base that f4c64744 removed.
- A leader ignores the tail budgets of the two candidates in its own rack, although `--safe-to-stop` needs only one of them to have space.
- More than 16 clock steps share the largest shift.
- With `disk_full` on both replicas of an unrelated group, a repair failed once with "can still commit credits".
- While a dead peer is being replaced, its holder counts as safe to stop, although credits rely on that tail.
- A restore can fail with "Cancel is not allowed in the phase Open" instead of "the cluster has data".
- A rewind beside other committers retries without a back-off, and `cursor set` times out at a round trip of 1.6 s.
- A rerun of a finished `replace-rack` that has renamed the rack would remove a node that is draining for maintenance.
- A base may restart without end behind a slow link.
- One of about 9,000 forked Python children had not finished after 7 s, at a load of 114.

## Rollbacks

- Not built: the term of the CAS service in its replies, which [the wait for a second node](../bugs/restored-store-elects-fenced-replica.md) needs; a third node that keeps a pair's counter
  in a witness outage; parity in the WAL; the bounds of each key run. The status does not name the wait for a second node.
- The model has neither that wait nor the origin of a restart marker, and the simulator has no term of the store. The identification of a file system by its UUID has not run.
- Not examined: the entries that the plan of `recover` omits, a corrupt request to etcd without TLS, delayed announcements on MinIO, and a CAS process that is restored within 1 s.
- By reading: a name with `write` can put text into `ACCOUNT/suspense`, which fails the whole correction of a channel that needs that key. `cluster retention` ignores an operator's access list.
