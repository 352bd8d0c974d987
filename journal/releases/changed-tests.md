# Tests that are less strict than at 0.3.0

From the 15 test files with the most removed lines, and the fixers' own list. The other changes in those files are mechanical or stricter,
as far as they were read.

| Test | Change | Reason |
|---|---|---|
| `cas_service/random_faults.rs`, and several tests of the service's starts | After a directory fault, the test attests as an operator would. | The service now refuses those starts. |
| `contact_grace_removes_the_wait_and_expires` | Deleted. | The grace moved from probes to node records. |
| `stores/records.rs` | No longer checks the shorter period on one copy. | Each batch writes a record. |
| `api/damage.rs` | Has longer failure timeouts, and reads a range in several pages. | It failed now and then. |
| 12 API tests without faults, and the tests of `twinlog-node` | Failure timeouts of 20 to 30 s. | A starved leader was replaced, and their clients repeat no call. |
| `restarted_pair_resumes_without_the_store`, and the simulator's upgrade script | Set `shard.trust_restart_marker`. | By default a restart now waits for the store. |
| `disk_without_space_for_two_manifests_stays_full...` | Replaced by a test that a trim frees that disk. | The behaviour changed. |
| `link_with_jitter...`, `transfer_that_outlasts...`, `unconfirmed_results...` | Other workloads or expectations. | They depended on their seeds (`bugs/testing/tests-depend-on-seeds.md`). |
| The model's new `solo-copy` and `solo-late-replies` | Smaller budgets than first written. | They did not finish. |
| The simulator's new check of losses | Waits for a fill, after it had failed on one. This form was not seen to fail. | The first form was too early. |

Changes of pass 3:

| Test | Change | Reason |
|---|---|---|
| Three tests of forced recoveries | Require a higher generation, not 2 or 3. | More recoveries use the time. |
| `archive_keeps_disk_full`, `bad_wal_sector_loses_directory`, `archive_recipe_cannot_be_imported` | Gained a documented step of the operator. | That step is the fix. |
| The simulator's `can_create_register` | Allows a forced recovery if the store is lost in a move epoch. | A cost of the fix of `crash_during_move`. |
| Two scripted model tests of moves | One runs without move epochs, and one holds messages later. | The protocol changed. |
| `connect_error_names_each_endpoint_and_its_cause` | Has two cases instead of one. | A malformed endpoint is refused before any is dialled. |
| `shard/rejoin.rs` | Waits 3 s longer. | A rejoin first waits for the store. |
| `distant_old_result_hides_other_amount` | Has 20,000 records, so no test covers the fixed case of 2,000. | It shows the remaining bug. |
| The model's `enabled.rs` | Its guard for old disks treats a move's register like the fence that it replaces. `find_restorable_entry` allows more. | The protocol changed. |

## Verdicts of the second reader in pass 4

A model that wrote none of these changes read them. It ran no mutation.

| Change or proof | Verdict |
|---|---|
| The model's guard in `50374a7a` | Looser. It hides a real bug, which has the ignored test `survivor_on_a_copy_from_before_its_vote_does_not_win_the_same_term`. It also excludes copies that have the later term, which is more than that bug needs. |
| `find_restorable_entry` | As strict. It enables an action, and now has the condition of `Replica::restore_entries`. No property changed. |
| `can_create_register` | Looser, for liveness only. It also excuses a move epoch whose learner is intact, which R11 could rebuild. The README and the runbook name the case. |
| The tests that replace `lossy_replica_leads` | Each assertion has one: `file_with_more_keys_than_a_salvage_records_waits_for_the_peer`, `replica_that_has_lost_unknown_keys_is_damaged_until_its_peer_has_refilled_it` and `peer_with_entries_that_cannot_be_restored_is_neither_overwritten_nor_removed`. None runs real processes. |
| The 21 entries that pass 3 added to `covered-by-tests.txt` | Each test has the cause of its script's bug. Those of `full_etcd_stops_solo_reads`, `recovery_plan_hides_known_damage`, `cancelled_fences_starve_replies` and `rebuild_refuses_equal_solo_logs` do not reach its symptom. |
| Storage's check of snapshots in `random_faults/losses.rs` | Accepted. It excuses only a record that no call can return. |
| The simulator's check of retention in `clock.rs` | Accepted, and looser for records that a new leader has only in memory. Those get the documented ten minutes of a checkpoint. |
| The expected failure in `register_chains.rs` | The former test passes with its assertion unchanged. The new one has the order of the proof. |
| `removal_deletes_last_conflicting_write` | The same assertion with a more reliable trigger. |
| Tests that expected generation 2 | As strict, with the generation that the command prints. Those of `tests/api` require one above 1. |
| `attested_recovery_skips_verification` | Stricter: a refusal no longer passes. |
| The proofs of `late_mount_after_outdated_rebuild` and `removal_deletes_tail_of_shared_epoch` | The executions are equal. Each could be made safe only by refusing or archiving in the ordinary execution too. |
| `edited_rebuild_reverts_added_node` | No proof. A complete fix needs a new format. |
| `forwarding_loop_blocks_paired_groups` in `c2c935db` | Not as strict. The bound on attempts is new and separates the bug from its fix, but shed payments have no bound, so 1 success of 200 passes. `f8b58fd6` requires half, as the reader proposed. |
