# Review of the tests that changed for 0.6.0

A model that wrote none of the changes read them: the scripts and support modules of 0.5.0 that had changed by 55757431, and
the changes to existing tests from there to 225b7597. It ran each named script once where the table says so, and no Rust or
client test. The runs used a release build of 55757431, or for later changes a debug build that included ffce2650.

| Change | Tests | As strict? | Run |
|---|---|---|---|
| Corrupt both copies of a WAL page | 15 scripts with `overwrite_copies`, `flip_bit_of_copies` or `list_copy_positions`, and `bad_sector_prevents_start` | Yes | The 15 pass, and each node logs the corrupt record |
| Still corrupts one copy | `unique_wal_damage_archives_later_records` | The fault is the same. The control no longer reached the repair: **restored**. Both copies on both nodes are an expected failure in `wal_copies.rs`. | Both forms pass |
| A cut loses the debits | `transfers_under_faults`, `restore_under_faults` | No. From ffce2650 credits wait in that cut, so no credit was reversed: **restored** with `confine_debits_to_rack_a`. The loss of a rack without a cut was gone: **restored** as `lose_rack_without_cut`. | Both defaults and controls, both new scenarios, `lose_rack_twice` and `repeat_calls_before_repair` pass. The repairs reverse 353 to 604 credits. |
| Both nodes lose the witness | `removal_deletes_conflicting_replica` | From 21d5071b it stopped before its trigger: **restored**, with nodes 2 and 3 down | Both forms pass, and reach the conflict |
| Rewrites its first key | `backup_stalls_after_lost_entries` | Needed after the corruption, but not in the control: **restored** there | Both forms pass |
| Expects `DISK_FULL` | `witness_outage_fills_disks` | **Weaker** in availability, since the trim that it required [lost records](../bugs/retention/filling-disk-trims-by-old-limit.md) | No |
| Had 30 s per step and 300 s in all | `retention_frees_full_disks_beside_a_running_backup` | Yes, since f4cff8d2. The test equals its first form again, with 30 s in all. | No |
| Counts half of the WAL, with 40 boot IDs | `trim_makes_room_on_a_full_disk`, `tails_give_up_their_space_on_a_full_disk` | See [the second review](#second-review). | No |
| Expects the new behaviour | `client_network_lost_with_two_nodes`, `storm_discards_successful_fences`, `histories_and_grants_under_faults`, `flipped_bit_in_snapshot_offer`, the simulator's model of holds, the golden bytes of time marks | Yes | The first fails on 0.5.0. The flipped bit fails a checksum. |
| `restore_memory_image`, `adopt_marker` | `fence_commits_without_record` and 4 others | Yes. A plain copy of the marker would now be detected before the trigger. | The first passes |
| Attests or trusts a node or store | `cached_generation_stops_only_pair`, `recover_without_former_holder`, `restored_store_repeats_generation --keep-disk` | Yes. Only the setup changes, and the second also requires the refusal. | No |
| Adds a control, an annotation, a helper or a case | The other scripts and tests | Yes | No |
| Grants `id` | 10 scripts, and 2 tests in `api/access.rs` | Yes. Without the grant, a denied ID would hide the denials that they check. | No |
| The victim has no access list | `shared_idempotency_keys_and_hold_ids`, `id_grant_protects_other_names` | Yes. The victim's list does not affect the collision. | Both pass |
| Deleted with the field `restricts_ids` | `ids_stay_restricted_until_the_list_is_removed`, `lost_restriction_of_ids_outlasts_an_unrelated_grant_but_no_reset` | Yes. Every list now restricts IDs, which `name_with_a_grant_of_ids_*` checks. | No |
| Stops all of rack b | 14 scripts with `stop_rack_b`, the simulator's `lose_rack_while_node_is_down` | Yes. The assertions are the same, and the smaller fault no longer loses a debit. | In `recover_skips_credit_repair` and `trim_up_to_repair_cursor_*`, the channel disagrees |
| Replaced by `late_start_is_found_across_*` | `cursor_list_shows_a_step_of_the_clocks_after_a_restart_of_the_leader` | Stricter for a pair, since it asserts the start offset. 3d575934 has added a leader that reboots alone: see [the second review](#second-review). | No |

The steps of 0.5.0 in `restore_under_faults` fail with `mixed snapshot`. That assertion presumes a loss, but the recovery now has
complete tails. `lose_rack_without_cut` therefore restores the time of the outage, and compares the logs.

## Second review

Another model, which wrote none of them, read the replacements above and each change to an existing test from 225b7597 to 9f10cd06.
It ran no Rust or client test, and each script once on a release build of 6f36d582.

| Commit | Tests | As strict? | Run |
|---|---|---|---|
| 9a3be232 | `trim_makes_room_on_a_full_disk` | The old limit was wrong at format version 6, whose WAL has two copies. Version 5 keeps it, each version has 40 boot IDs instead of one, and two limits are new. At version 6 the total is **weaker**: it may approach 136 KiB instead of 68. That is the cost of the second copy. | No |
| 9a3be232 | `tails_give_up_their_space_on_a_full_disk` | Yes. The old precondition failed if the node freed its disk at once. All assertions remain, for 40 boot IDs. | No |
| 4d68f534 | `backup_stalls_after_lost_entries`, `unique_wal_damage_archives_later_records` | Yes. The control of the first has its steps of 0.5.0, and that of the second needs the peer again. | Both forms pass |
| 4d68f534, 1af2d6fe | `transfers_under_faults`, `restore_under_faults` | Yes. `lose_rack_without_cut` has the faults of 0.5.0, and the old `mixed snapshot` presumed a loss. Only `lose_rack_without_repair` asserts a reversal, so the other scenarios can lose their trigger unnoticed again. | `lose_rack_while_node_is_down` and the default restore pass, and reverse 571 and 582 credits. `lose_rack_without_cut` of the first passes, and reverses none. |
| 6ffcf376 | `removal_deletes_conflicting_replica` | Yes. Only the setup changes. | Both forms pass |
| 067375c4 | The permits of the process tests | Yes. No assertion or timeout changes, and more clusters can run at once. | No |
| 3d575934 | `late_start_is_found_across_a_step_of_the_clocks_and_a_reboot` | The paired cases are unchanged. The solo case rejects a skip, but is **weaker** than the deleted test: it accepts a start that is one payment, or 6 s, early, where that test required the step to the second. That is the [open early start](../bugs/consumers/late-consumer-start-replays-records-after-reboot.md). | No |
| 48b2da36 | `quiet_group_stops_catch_up_in_steps` | **Weaker**: its steps are the same, but as an expected race it passes with either result. It failed 6 of 13 runs on a busy machine, and the stall is not diagnosed. A Rust test covers the fixed part. | No |
| 48b2da36, 4c847c0e | `repair_cursor_blocks_catch_up*`, `holder_restart_loses_tail_on_return` | Stricter: they must now pass. | The two of the repair cursor pass |
| 93046067 | `restart_of_any_one_process_keeps_a_majority_of_the_boot_ids`, `node_restarts_alone_only_while_a_majority_of_the_store_has_kept_running`, `restart_of_the_service_changes_its_term`, `cas_election_stops_restarted_survivor` | The old tests were wrong: they required a rule that [lost a write](../bugs/rollback/resumed-cas-process-elects-fenced-replica.md). The first two are deleted, and the third keeps its assertion on the term. The script is an expected failure again, and so **weaker** in availability. | No |
| 93046067 | `other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage` | Yes, with two more cases. Its later writes accept either leader, which the final assertion already did. | No |
| 4e050be5, 66125e6f, be59b3a6 | A test of producer IDs, one of Python's iterators, and two scripts of rollbacks | Yes. They only add cases, or a switch for another script. | No |
| d947917c | The fixtures of format version 6 | Not read, since they are archives. That version is unreleased, and the older fixtures are unchanged. | No |

## The last changes

A further model read those up to bc130aee.

| Change | Verdict |
|---|---|
| `removal_before_fill_is_durable` and `status_hides_followers_loss` move the group, since a drain now waits for the dead node | As strict |
| `outbox_blocks_trim_on_full_disk` has 130 MiB more for the WAL | As strict: its trigger fills the disk, whatever its size. |
| `removal_deletes_last_conflicting_write` pauses the keepers, and `credit_unlocks_recovered_restore_target` waits for a failover | As strict |
| `accepted_losses_are_encoded_and_restored` | The old assertion was wrong. |
| `repair_cursor_blocks_catch_up_after_cut` is an expected race | It also excused groups that never pair. That is now an error, which nobody has read again. |
| The unit test of small clock steps | It lacked two cases of restarts, which hid two bugs. They are added, and nobody has read them again. |

No second reader has checked the options that scripts gained for the expected failures of df253bd4 to b8d1b8ae, such as `--two-nodes` of `lost_survivor_loses_writes`.
Each of those scripts kept its default result in a rerun.
