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
| `link_with_jitter...`, `transfer_that_outlasts...`, `unconfirmed_results...` | Other workloads or expectations. | They depended on their seeds (`bug-tests-depend-on-seeds.md`). |
| The model's new `solo-copy` and `solo-late-replies` | Smaller budgets than first written. | They did not finish. |
| The simulator's new check of losses | Waits for a fill, after it had failed on one. This form was not seen to fail. | The first form was too early. |

Changes of pass 3:

| Test | Change | Reason |
|---|---|---|
| Three tests of forced recoveries | Require a higher generation, not 2 or 3. | More recoveries use the time. |
| `archive_keeps_disk_full`, `bad_wal_sector_loses_directory`, `archive_recipe_cannot_be_imported` | Gained a documented step of the operator. | That step is the fix. |
| The simulator's `can_create_register` | Allows a forced recovery if the store is lost in a move epoch. No second reader has checked it. | A cost of the fix of `crash_during_move`. |
| Two scripted model tests of moves | One runs without move epochs, and one holds messages later. | The protocol changed. |
| `connect_error_names_each_endpoint_and_its_cause` | Has two cases instead of one. | A malformed endpoint is refused before any is dialled. |
| `shard/rejoin.rs` | Waits 3 s longer. | A rejoin first waits for the store. |
| `distant_old_result_hides_other_amount` | Has 20,000 records, so no test covers the fixed case of 2,000. | It shows the remaining bug. |
| The model's `enabled.rs` | Its guard for old disks treats a move's register like the fence that it replaces. `find_restorable_entry` allows more, without a second reader. | The protocol changed. |
