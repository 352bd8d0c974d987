# Open problems

[docs/known-issues.md](../docs/known-issues.md) describes the open bugs for users. This page leads to the test of each, and to what was tried.
These commands list the tests that are expected to fail:

```sh
git grep -l '^# Expected failure' testing/reproductions
git grep -A2 'expected failure' -- '*.rs'
```

## Losses and wrong answers

[The review of the proofs](checks/review-of-proofs-0.6.md) has a row for each, with its test and the fix that remains. Where its verdict is "only rejects a cost"
or "no attempt", a fix is left to try. These come first, because they take the fewest faults:

1. The loss of a rack after a complete cut reverses credits, which can overdraw their payees. A catch-up in which no credit precedes its debit would prevent the overdraft.
2. A consumer with `last_records` repeats earlier records after a reboot of all active replicas.
3. Holds after a restore: a repeated one that had expired, one without its timer, and a target without `--for-restore`.
4. Memory images of a holder, a survivor or a follower. Closing them takes a further write in each commit.

## Outages

| Bug | Test | Tried |
|---|---|---|
| [A survivor that has crashed waits for its holder](bugs/tails/restarted-survivor-waits-for-holder.md) | `restarted_survivor_waits_for_holder` | A proof: only the holder tells it from a memory image. |
| A witness outage interrupts a takeover from a tail | `tail_failover_that_a_witness_outage_interrupts_ends_with_the_return_of_the_survivor` | [The release of sealed tails](protocol/release-of-sealed-tails.md) covers the other cases. |
| [A lone node waits after an election of the store](bugs/witness/cas-election-stops-restarted-survivor.md) | `cas_election_stops_restarted_survivor` | Admission by the store's boot IDs lost a write, and was undone. |
| [etcd without the role `root` fills](bugs/witness/etcd-grows-without-root.md) | `etcd_grows_without_root` | No call of such a user frees the history. |
| [Credits wait for a stopped holder after corruption](bugs/tails/stopped-holder-blocks-credits-of-intact-keys.md) | `stopped_holder_blocks_credits_of_intact_keys` | Options on paper |
| [A quiet group stops a catch-up in steps](bugs/transfers/quiet-group-stops-catch-up-in-steps.md) | `quiet_group_stops_catch_up_in_steps` | A cursor for that group broke 2 of 1,000 seeds. One kind of stall is not diagnosed. |
| [Single appends get `DISK_FULL` after such a catch-up](bugs/transfers/repair-cursor-blocks-catch-up.md), or [in a burst](bugs/disk_space/burst-fills-disk-with-wal.md) | `repair_cursor_blocks_catch_up_after_cut` | Faster checkpoints made it rare. |
| [Those steps are slow](bugs/testing/seeds-that-miss-a-time-bound.md) | `small_followers_catch_up_in_steps_within_the_bound_of_the_simulator` | Steps that never ended are fixed. |
| [The same after slow nodes and wipes](protocol/bypass-epochs.md#what-the-checks-found) | `small_disks_pair_within_the_bound_after_slow_nodes_and_wipes` | Nothing. |
| Every tail of a group with transfers holds back retention | `tail_in_the_other_rack_holds_no_trim_and_no_settlement` | [The cursor advances in steps](ledger/advancing-repair-cursor.md). |
| Credits wait until a group has moved back to an evacuated rack | `evacuated_rack_return_stops_credits` | Nothing. The outdated replica could be the learner. |
| Credits of a group beside a dead node wait if that node's rack wins a cut | `lost_cut_stops_credits_of_rebuild` | Nothing. The claim could weigh solo leaders above writers. |
| Credits wait for a follower without space for the outboxes | `credits_arrive_beside_a_follower_that_has_no_space_for_their_outbox` | Nothing |
| [Unflushed appends exceed the reserve file](bugs/disk_space/unflushed-appends-exceed-reserve.md) | `unflushed_appends_exceed_reserve` | Three designs on paper |
| [One wrong clock lets both racks win the claim](bugs/time/wrong-clock-voids-takeover-claim.md) | `claim_stays_with_its_rack_if_its_writer_alone_has_a_wrong_clock` | Nothing |
| [A bad sector in a small index file](bugs/corruption/bad-sector-in-small-run-fails-older-keys.md), or [an expiry that format version 3 has lost](bugs/retention/expiry-lost-before-upgrade-blocks-scans.md) | `bad_sector_in_a_small_run_costs_only_the_keys_of_that_run`, `expiry_that_was_lost_at_format_version_3_blocks_no_scan` | Proofs, the first for a part only |
| [A corrupt last base file stops the bases](bugs/backup/corrupt-last-file-stops-backup-run.md) | `backup_continues_after_a_corrupt_last_base_file` | Continuing is unsafe after a `prune`. |
| [A corrupt log file that the head does not name stops the backup](bugs/backup/corrupt-last-file-stops-backup-run.md) | `corrupt_file_after_head_stops_backup` | Nothing |
| [Very many holds with one deadline expire late](bugs/transfers/holds-with-one-deadline-expire-late.md) | `holds_with_one_deadline_expire_late` | Nothing: it needs a faster expiry. |
| A takeover on a store with a rate limit takes over 3 s | `takeover_on_a_limited_store_stalls_for_less_than_3_s` | Nothing: it needs fewer register calls. |

The other outages in the known issues have no test.

## Further pages

| Page | Has |
|---|---|
| [The state of the work on 0.7.0](releases/state-of-0.7.md) | The targets with their figures, and the next steps |
| [What remains of the fixes of 0.6.0](releases/remainders-0.6.md) | Bugs from reading the code, weaker tests, and leads |
| [The final check of 0.6.0](checks/final-check-0.6.md) | What ran on which commit, and the failing seeds |
| [The cost of the fixes](releases/cost-of-fixes-0.6.md) | The figures that became worse |
| [The state of 0.5.0](releases/state-of-0.5.md) | The missed targets for speed and scale, on which 0.6.0 has not worked |
