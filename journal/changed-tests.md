# Tests that are less strict than at 0.3.0

From the 15 test files with the most removed lines, and the fixers' own list. The other changes in those files are mechanical or stricter,
as far as they were read.

| Test | Change | Reason |
|---|---|---|
| `cas_service/random_faults.rs`, and several tests of the service's starts | After a directory fault, the test attests as an operator would. | The service now refuses those starts. |
| `simulation/relays.rs` | No longer requires that probes leave a failed relay and return to it. The latency bound stays. | Writes send no probes. |
| `contact_grace_removes_the_wait_and_expires` | Deleted. | The grace moved from probes to node records. |
| `stores/records.rs` | No longer checks the shorter period on one copy. | Each batch writes a record. |
| `api/damage.rs` | Has longer failure timeouts, and reads a range in several pages. | It failed now and then. |
| 12 API tests without faults, and the tests of `twinlog-node` | Failure timeouts of 20 to 30 s. | A starved leader was replaced, and their clients repeat no call. |
| `restarted_pair_resumes_without_the_store`, and the simulator's upgrade script | Set `shard.trust_restart_marker`. | By default a restart now waits for the store. |
| `disk_without_space_for_two_manifests_stays_full...` | Replaced by a test that a trim frees that disk. | The behaviour changed. |
| `link_with_jitter...`, `transfer_that_outlasts...`, `unconfirmed_results...` | Other workloads or expectations. | They depended on their seeds (`bug-tests-depend-on-seeds.md`). |
| The model's new `solo-copy` and `solo-late-replies` | Smaller budgets than first written. | They did not finish. |
| The simulator's new check of losses | Waits for a fill, after it had failed on one. This form was not seen to fail. | The first form was too early. |
