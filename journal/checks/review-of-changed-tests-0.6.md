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
| Expects `DISK_FULL` | `witness_outage_fills_disks` | **Weaker** in availability, since the trim that it required [lost records](../bugs/filling-disk-trims-by-old-limit.md) | No |
| 30 s per step and 300 s in all | `retention_frees_full_disks_beside_a_running_backup` | **Weaker**: it had 30 s in all. One seed needed more, but every seed got it. A step may start just before 300 s, so the limit was 330 s. The test has its first form again. | Yes |
| Counts half of the WAL, with 40 boot IDs | `trim_makes_room_on_a_full_disk`, `tails_give_up_their_space_on_a_full_disk` | The first is **weaker** at format version 6 by the second copy. Version 5 keeps its limit, and two limits are new. The second only repeats its setup. | No |
| Expects the new behaviour | `client_network_lost_with_two_nodes`, `storm_discards_successful_fences`, `histories_and_grants_under_faults`, `flipped_bit_in_snapshot_offer`, the simulator's model of holds, the golden bytes of time marks | Yes | The first fails on 0.5.0. The flipped bit fails a checksum. |
| `restore_memory_image`, `adopt_marker` | `fence_commits_without_record` and 4 others | Yes. A plain copy of the marker would now be detected before the trigger. | The first passes |
| Attests or trusts a node or store | `cached_generation_stops_only_pair`, `recover_without_former_holder`, `restored_store_repeats_generation --keep-disk` | Yes. Only the setup changes, and the second also requires the refusal. | No |
| Adds a control, an annotation, a helper or a case | The other scripts and tests | Yes | No |
| Grants `id` | 10 scripts, and 2 tests in `api/access.rs` | Yes. Without the grant, a denied ID would hide the denials that they check. | No |
| The victim has no access list | `shared_idempotency_keys_and_hold_ids`, `id_grant_protects_other_names` | Yes. The victim's list does not affect the collision. | Both pass |
| Deleted with the field `restricts_ids` | `ids_stay_restricted_until_the_list_is_removed`, `lost_restriction_of_ids_outlasts_an_unrelated_grant_but_no_reset` | Yes. Every list now restricts IDs, which `name_with_a_grant_of_ids_*` checks. | No |
| Stops all of rack b | 14 scripts with `stop_rack_b`, the simulator's `lose_rack_while_node_is_down` | Yes. The assertions are the same, and the smaller fault no longer loses a debit. | In `recover_skips_credit_repair` and `trim_up_to_repair_cursor_*`, the channel disagrees |
| Replaced by `late_start_is_found_across_*` | `cursor_list_shows_a_step_of_the_clocks_after_a_restart_of_the_leader` | Stricter in its assertion, which is now the start offset. Both nodes reboot, so it no longer has a leader that reboots alone. | No |

The steps of 0.5.0 in `restore_under_faults` fail with `mixed snapshot`. That assertion presumes a loss, but the recovery now has
complete tails. `lose_rack_without_cut` therefore restores the time of the outage, and compares the logs.
