# Review of the tests that changed for 0.7.0

A model that wrote none of the changes read the diff from 0.6.0 (5ea4e595) to f8c842d9. It ran no test, so each verdict comes from
reading. A changed test must be as strict as before, or have tested only something that was removed on purpose: running at format
versions 4 and 5, programs of releases before 0.6, empty relay probes and their requested spacing, and the stagger, ramp and queues of the old catch-up.

## Weaker

The rows are in the order of their importance. None was restored at f8c842d9. [A later tester](outside-tests-0.7.md#restored-tests) has restored most.

| Test | What changed | Verdict | What would restore it |
|---|---|---|---|
| `lose_rack_while_node_is_down` (simulation, `transfers.rs`) | It lost the rack 5 s after node 3 returned. It now first waits up to 15 s for the pairs of node 3, because the barrier waits for the node that is down. | **Weaker.** The fault was moved past the new delay, in which those groups stay on one copy. | Keep both schedules. In the earlier one, assert what the manual promises for a loss during the barrier. |
| `drain_of_the_only_intact_copy_loses_nothing` | The drain gets 15 s before `finish`, which allows 15 s of its own. The change came with the new catch-up, whose commit gives no reason for it. | **Weaker** in time. The checks for lost data are the same. | Remove the wait, or explain why the drain is now slower and bound that time. |
| `torn_tail_is_dropped_and_later_writes_survive`, `corruption_in_the_last_frame_makes_the_disk_old`, `no_corrupt_body_of_another_record_costs_an_entry` and the other loop over versions in `wal_links.rs` | They lost their cases of versions 4 and 5. | **Weaker.** `twinlog migrate` and the first start after it still read a WAL with one copy, and one of version 4 without record seeds. These tests no longer tear or corrupt such a file. | Tear and corrupt the last frame of the fixtures `version-4` and `version-5`, and migrate them. |
| `scripts/tail-faults`, deleted | The episode `holders` of the history checker replaces it. | **Weaker.** That episode wipes, restores, clones and corrupts no node. Other episodes do so, but the script aimed each fault at a survivor and at a holder. `restore-beside-killed-survivor` tested T9 on real processes, and T9 has changed in this release. | Add those faults to `holders`, with a holder as the target, and add a reproduction for T9. |
| `rack_loss_reverses_credit_of_pair_in_one_rack.py` and its control | `shop_balance == 101` became `shop_balance >= paid_balance`, which is 1 while the credit waits. | **Weaker.** It rightly accepts a credit that was never applied. But the control, which loses no disk, now also passes if that credit never arrives. | Make the control wait for 101. |
| The hold checker (`checker/transfers.rs`) | A deadline may move back, a new hold may be shorter, and a capture may follow the deadline, each by up to the offset between two nodes' clocks. An early expiry by the clients' clocks is a new violation. | **Weaker** where the clocks are equal. The offset is estimated from the fastest call of each node in the same history. A difference above 30 ms enables the tolerance, also if a delay or a wrong timestamp has caused it. | Allow no tolerance for a cluster on one machine without a clock fault, and bound it by `max_clock_offset` otherwise. |
| `fallback_from_silent_relays_stays_within_the_budget_of_the_store`, deleted | Its scheduler no longer knows relays. | **Weaker.** The manual still promises that the fallback keeps the budget spacing. `node_probes_the_store_while_its_relay_fails` has only a lower bound, and the reader found no other test. | Assert an upper bound on the store's reads while a relay hangs. |
| `node_that_reaches_only_its_relay_serves_nothing` | A read before the cut now satisfies `relayed_reads > 0`. | **Weaker.** It no longer shows that the relay works during the cut. Its name is no longer true either: see [promise 4](#promise-4). | Count from the cut, require one successful read in it, and rename the test. |
| `checkpoint_replaces_the_wal_files_from_before_a_migration`, `first_write_after_a_migration_has_two_copies` | They compared a restarted node with the model's log. They now compare two results of the offline reader. | **Weaker.** Neither starts a node on the corrupt disk, or checks its `DiskStatus`. | End with `assert_log_is_whole` for `NEW_GROUP`. |
| `transfer_above_the_size_limit_is_refused` | It no longer repeats an oversized transfer that version 5 had accepted. | **Weaker.** A migrated cluster can get that repeat, and `decide_append` still answers it before it checks the size. | Repeat an applied idempotency key with an oversized request, and expect no error about the size. |
| `last_node_resynchronizes_as_early_as_the_first` | It expected four solo groups, and now expects none. | The stagger was removed on purpose. But the test also passes if node 198 has never led. | Assert the four solo groups before the cut ends. |
| `fields_that_a_command_of_release_0_1_has_dropped_are_restored_beside_its_edit` | It compares five fields instead of the whole metadata. | Slightly weaker | Compare all fields except those that an edit now adds. |
| `Fixture::finalize_upgrade` | It no longer checks the previous version, or the text for a finalized cluster. | Slightly weaker. `finalization_needs_every_node_and_disturbs_no_link` checks both, but not after a migration. | Expect the exact text. |
| `finalization_requires_a_grant_of_ids_for_each_name_that_writes`, deleted | The check moved to `migrate`, and the transfer fixtures test its refusal. | Slightly weaker. No test shows that a grant of `id` ends the refusal. | Migrate metadata that has such a grant. |
| `remote_holders_are_spread_over_the_machines_of_the_other_rack` | Exact lists became a property of each list. | Slightly weaker. It passes if all nodes get the same holders. | Bound how often one node is the first candidate. |

## As strict, or removed on purpose

| Test | What changed | Verdict |
|---|---|---|
| `faults::relays` | It has four nodes and kills a rack, and tests a relay with a read. | As strict. Only a leader with a holder commits through a relay. The faults and assertions are the same. |
| `cas_service::random_faults` | The key is a node record, and half of the reads are batched. | As strict. The seeds, faults and checker are the same, and it covers both paths. `rand::random` selects the path, not the seed. |
| `node_probes_the_store_while_its_relay_fails`, `relay_without_the_store_lets_no_write_be_acknowledged`, `relay_answers_no_probe_once_the_processes_are_cut_from_each_other`, the relay's certificate | Reads replace empty probes. | As strict or stricter. A relay may now read records and identities, and seven other requests must fail. |
| `leaders_with_a_holder_overlap_their_probes_on_a_slow_store_and_rarely_write` | It divides by the two leading nodes, not by all four. | As strict. The old divisor was wrong. For each leader, the lower bound rose from 20 to 30 calls, and the upper bounds are the same. |
| `claim_stays_with_its_rack_if_its_writer_alone_has_a_wrong_clock` | It is no longer ignored, has a clock that is ahead too, and runs at version 7 instead of 5. | Stricter. It does not assert that node 2 lacks a link to node 1, which is now a candidate for its remote holder. The fix needs version 7, and version 6 has no test. |
| `loss_of_the_rack_of_a_colocated_group_conserves_money_after_a_trim_of_its_partner`, `pair_in_one_rack_lacks_repair_cursor.py` | The other rack is down during the transfer. | As strict. Otherwise the credit now waits, which a new test checks. |
| The tables of `policy/failover.rs` and `policy/rack.rs` | Shorter delays | As strict. They state the new timers exactly. |
| The checkers of the simulator, the audit and the load | `logged_on_one_copy` counts as `logged` within a generation. A tail of a later generation must contain the entry. | As strict or stricter. Only a benchmark can skip the checks. The exception for `max_format_version == 0` is dead, because the copier never sends that. |
| The model | A holder's record calls are steps of their own. Two properties are new. | Stricter. The exception to the property of two copies, and the limit on swapping a holder's memory, apply only with a bypass. No existing scenario has a smaller budget. |
| The mutations | Patterns follow the code. Two were removed with their code, and have successors. | As strict, if each is still caught. None was run. |
| `read_logs` in `migration.rs` | It skips `DAMAGED_GROUP`. | As strict. Only the newly added fixtures have that group. |
| The other tests that lost a case of version 4 or 5, the 33 deleted reproductions, three golden files, and the tests of `ProbeQueue` and `policy/catch_up.rs` | Deleted, or moved to versions 6 and 7 | Removed on purpose. Every name after `Covered by` in a remaining reproduction exists. |
| The reproductions that start with release 0.4 or 0.5 | They migrate instead of upgrading in turn. | As strict. Three `late_mount_*` scripts ignore a failure of `finalize-upgrade`, without which their empty node does not join. |
| `workloads/machines-design-size.toml` | Another seed, 1,950 nodes, 33 clients, 400,000 keys, a shorter run, repeats and an explicit timeout | It is a benchmark without limits. Its figures are not comparable with earlier runs. |
| `#[ignore]` | Four new tests need etcd. One expected failure was fixed, and one went with version 5. | No existing test is newly ignored. |

## Promise 4

[A later change](../witness/parallel-relay-reads.md#the-window) has closed the window that this section describes.

The promise is: if neither replica can reach either the other replica or the witness, writes are refused or delayed, never acknowledged.
A node that reaches only its relay now serves until its own call to the store has had no answer for 0.5 s.

**That keeps the promise.** Each acknowledgement still needs a linearizable read that the store has answered, and that started after the write
arrived. The 0.5 s are no lease: they only decide whether that read may pass through a relay. A relay that has lost the store answers nothing, and
the checkers of 0.6.0 already counted a relay that reaches the store as contact. A write without a holder needs a write of the record, which no relay carries.

- The time counts from the node's next call, not from the cut. So reads continue for up to a period plus 0.5 s, and writes with a holder for about a quarter of a period plus 0.5 s.
- In those further 0.5 s, a node acknowledges writes although it cannot write its record. In 0.6.0 it acknowledged none then. So a survivor that is reverted
  with its memory, and does not reach its holder, can lose up to 0.5 s more of writes. The words "could not write the store" in
  [guarantees.md](../../docs/reference/guarantees.md) cover the case, but the window is wider, and the page does not say so.
- No scripted test covers writes. `run_relay_script` has two nodes, and so no holder, and `faults::relays` cuts the relays off together with the nodes.
  A test needs four nodes, a cut of only the nodes from the store, and a deadline for the last acknowledgement.

## What was read

The reader read the changed lines of the Rust tests in `crates/`, of their inline test modules, of the simulator's tests and checker, the
audit, the load's checker, the mutations, the workloads, `.ci/` and the modified reproductions. It read the model's diff except the last hunks of `holders/mod.rs`.

Of the deleted reproductions it read only the headers, and of `scripts/tail-faults` only the list of faults. It did not read the new tests,
except to find a successor, nor the simulator's network, store and client library, `scripts/run-machine`, the examples of `twinlog-witness`, or a few
lines of the restore tests and the client's mock cluster. It read the product's code only where a verdict needed it.

## The changes from f8c842d9 to c11a8ac8

A second model read these, and ran none.

| Test | Verdict | What would restore it |
|---|---|---|
| `follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers` | **Weaker.** The bound of 7 s applies to the catch-up, and no longer to the pairing. | Require the pairing within 7 s, plus `max_rejoin_delay` only if the disk has filled twice. |
| The simulated benchmark of a hung node | **Weaker.** After a failure at 192 ms, the bound of 180 ms applies to the median of five seeds, as do four other bounds. | Done: [the stall is fixed](../protocol/hung-leader.md), and each bound holds for every seed. |
| `schedules_are_valid_repeatable_and_use_every_kind` | It exempts the new fault `bandwidth`, which no schedule draws. | Give that fault a weight. |
| `transfers_of_format_5_are_recovered_from_their_tails_and_restored_from_their_backup` | Slightly weaker. It finalizes before the recovery, as the manual says. | Assert that the empty node does not join before that. |
| `register_chains.rs`, the metadata merge, the audit's check of a message | As strict | |

## The second series of changes

A model that wrote none of the changes read those since 3faf27e7, and ran no test.

| Test | Change | Verdict |
|---|---|---|
| `rack_order.rs` (X23) | It excuses a takeover's uncommitted end. | **Weaker.** A real credit before its debit passes. A rack loss can then overdraw the payee, which the known issues admit and X23 omits. The older excuse is far wider: it covers any replica that *awaits* a holder in the other rack, as fenced replicas do throughout a cut. So that cut's credits go unchecked, except by the scripts of `catch_up.rs`. Excuse only entries appended from a tail. |
| History checker: late expiry | It omits seconds with reads of at least 200 ms. | **Weaker.** The manual promises one second, without this exception. Groups on healthy nodes are exempt too. Document it, and exempt only the slow nodes' groups. |
| Reversed credits | This new check exempts `tail_takeover` with restarts. | **It is wider than the known issue.** `varies_settings` and a possible kill suffice, even if no takeover happened. Require a logged takeover. |
| Bypass without the witness | Bypass epochs count as paired. | **Weaker**, although documented. One log line for several groups exempts all their epochs on that node, as for rejoins. Require `tail_protected`, and limit the exemption to the bypass's duration. |
| `logged_on_one_copy` | A 0.6.0 forwarder may drop it, and a producer's refusal may have it. | **Slightly weaker.** The first is documented, but any unflagged client decline passes while releases are mixed. Require a failover. The second is undocumented: add it to the API reference. |
| Consumer start | It may be early by its delay. | **Slightly wider** than the known issue. The restarted nodes need not be the group's replicas, and the clock case needs no reboot. Require both. Skips still fail. |
| `slow_nodes.rs` | Odd groups accept one copy with a tail. | **Weaker.** An ordinary failover of those groups passes too. Also run the old assertion with `bypass_slow_nodes = false`. No other process test relaxed a `copies` assertion. |
| `pause_of_all_nodes_during_a_flush*`, `node_that_reports_its_jitter*` | They disable the bypass. | **Slightly weaker.** They omit the default configuration. Count the bypass's register calls separately. |
| `backup_continues_after_a_trim_past_lost_records*` | The cluster's status decides whether keys are lost. | **Slightly weaker.** A range that status and backup both forget passes, if one seed keeps its own. Derive the expectation from the model. |
| The pacer's tests | Machine models replace the noise. | **Slightly weaker.** Two models keep the limits, but the third allows 40 ms, the failover threshold. Restore the case of 4 ms noise, with 8 and 30 ms. The starved backlog is four times larger. |
| The scripts that keep B from the witness | B is cut off until A commits alone. | They are as strict. The assertions are unchanged, and the winner was never promised. |
| `node_that_reaches_only_its_relay*`, `busy_node_stops_reading*`, `node_probes_the_store*` | A read must succeed in the cut, the deadline fell from 1.6 s to 1 s, and relayed reads must exceed 25 times the direct reads. | They are as strict or stricter. |
| `relay_confirms_only*` | The 500 ms timer is gone. | It is as strict with `relay_confirms_nothing_once_the_next_record_is_due`. |
| `follower_adds_no_delay*`, `follower_campaigns_at_the_documented_times` | They follow `is_leader_silent`. | They are as strict. A new test asserts 110 and 175 ms. |
| `scan_page_ends_early*`, `MIN_FULL_PAGE_RECORD_COUNT` | They expect 4 to 10 pages, and 15,900 records. | They are as strict. The bound of 150 reads remains, and a full page has 15,984 records. |
| `mark_of_a_new_stream*` | `streams_stay_only_as_long_as_their_marks` replaces it. | It is as strict. The old assertion described a bug. |
| `controller.slow_node_timeout` in three tests | They shorten it. | They are as strict. A unit test checks the default. |

Every listed row was reached. The other changes to the checkers were not judged.

The restored assertion of the format 5 fixture, that an empty node has no cluster ID before `finalize-upgrade`, failed in one of four runs of the whole suite. That node adopted the metadata 3 ms after its start,
while the store still had format 5, so probably another process had pushed it. The assertion is removed, which returns the test to its reviewed state, and the manual no longer says that the node cannot join.
The sender was not identified.

## The second reader of that removal

**The removal was right, and no process had pushed anything.** A node logs each push as an administrative action, and no log of the fixture has one. Format 5 lacks `has_transfers`, so each migrated node with
transfers writes that to the store, and its new mount too. Every edit raises the stored format to 6, on purpose since [0.3.0](../bugs/upgrade/migrated-cluster-cannot-replace-node.md). In the observed run the first edit came 0.46 s after the start,
and the empty node read version 5 of the metadata in its first poll. So the assertion passed only if it won that race. The join is harmless: all members have been migrated by then, and the check for a bare mount point does not depend on the format.

## The second series, restored

| Check | Now | Shown to fail by |
|---|---|---|
| X23 | It excuses only the positions that a replica has appended while it checked a tail in the other rack. X23 names that case. No new violation in about 6,400 seeds. | Followers that hold nothing fail 13 of 300 seeds of `--transfers`, and 8 with the former check. |
| Late expiry | Only appends of a slow leader are omitted. The manual names slow reads. | `mutate.py --exemptions`, which has a permitted and a reported case for each of these five rows |
| Reversed credits | The payee's peer must have logged `tail_appended`, a new event: a takeover that appended a tail and then lost its election had left no trace, and one such run had 66 reversals. The barrier's timeout comes from the episode's log lines. The former counter also excused all later episodes. | |
| Bypass without the witness | It needs `tail_protected`, and a bypass or rejoin that was logged after the last write of an earlier epoch. | |
| `logged_on_one_copy` | A node of 0.7.0 must have fenced the group's peer since the cluster was last paired. The API reference has the producer's refusal. | |
| Consumer start | The stopped nodes must be the group's replicas, and the clock case needs the reboot of one. | |
| `slow_nodes.rs` | Both tests also run without bypasses, with their former assertion. | |
| The two tests of pauses | They also run with bypasses, and then count fences and elections. | |
| `backup_continues_after_a_trim_past_lost_records*` | Unchanged, and as strict as before. Its restore is compared with the model's log, which excuses a key only if the backup reports lost keys. | |

## The third series of changes

A model that wrote none of the changes read those from f531ad97 to 4ba95ad2, and ran no test. [The second series, restored](#the-second-series-restored) is as that table says, except for the consumer's start.

| Test | Change | Verdict |
|---|---|---|
| The simulator's operator | It may force a recovery after a bypass has lost the disks of its leader and its holder before the fence. | **Weaker.** Six seeds of a new script needed it. The group waits although the slow peer is intact, and a pair of 0.6.0 took over then. The guarantees say that it waits for the holder, but name no forced recovery. The rule also requires no bypass: any awaited holder without its disk suffices. Require the bypass, and document the recovery. |
| History checker: consumer start | It excuses the election of any replica that has rebooted after a clock step, and the reboot of the only active replica. | **Weaker.** The first case needed a takeover from a tail, and the known issue was widened with the checker. The checker also excuses it after the clocks agree again. End it there. Skips still fail. |
| `replaced_node_stops_no_credit_snapshot_trim_or_backup` | The simulated backup calls a learner last. | **Weaker.** The bounds are the same, but the helper reads each replica's true role, which no client knows. The real backup uses a client that remembers the leader, so the old harness was too slow. Let it remember the node of its last reply, in all tests. |
| `tail_with_the_whole_log_on_a_wiped_node_outlasts_the_survivor` | Two of eight seeds must reach that state, instead of seed 0. | **Slightly weaker.** The check for loss runs in more seeds, but the backfill may fail to start in six. Delay the learner's first answer, and require every seed. |
| `credits_seals_the_backup_and_the_repair_cursors_go_on` | Trims must follow within 3 s. It no longer requires zero probes in a bypass. | **Slightly weaker**, because credits now rely on the tails. It has no bound on the probes. Add one, as in `rebuild.rs`. |
| History checker: holds | A moved hold may lack `previous_offset`. A statement's line after the end of a hold must only differ from the credit's reference. | **Slightly weaker** than when these checks were added. Require the link unless a node runs 0.6.0, and compare the line with the hold's own reference and payer. |
| History checker: backup | It skips rows of the kind `recovery`, and accepts "in the future" after any clock step. | **Slightly weaker.** Require a forced recovery of that group, and a clock that is behind at that time. |
| History checker: restore | It may fail while faults strike the new cluster. | It is as strict. One repetition without faults must succeed. |
| The tests with `storage.small_files` | Since 4ba95ad2, that setting no longer stripes the WAL. | They are as strict as at f531ad97, but no test with real processes covers parity now, not even the episode `wal_pages`. Let the history checker draw `storage.wal_parity`. |
| `call_does_not_wait_at_a_low_rate_or_with_none_in_flight` | The low rate is 1 call per ms with 12 in flight, instead of 3 with 24. | **Slightly weaker**, on purpose: calls to a slow node now wait, which two new tests state. The limit of 16 calls is tested on the formula. |
| `deletion_of_an_archive_frees_a_full_disk_and_keeps_other_archives` | It fills the disk twice, because a full node shrinks its WAL. | It is as strict. It still asserts a full disk before the deletion. |
| `new_wal_file_takes_at_most_an_eighth_of_the_memory_budget` | Its entries are half as large, and the file is half as large. | It is stricter. The same bytes are written, and both copies together must fit into the eighth. |
| The scheduler's tests, `wal_copies.rs`, `random_faults.rs`, `sectors.rs` | A new class shifts the indexes, and a step has `extra_bytes`. | They are as strict. Bounds and seeds are the same, and parity has its own tests. |
| `hang_of_a_leading_node_stays_within_its_bounds` | Each of six seeds must stay within 180 ms. | It is stricter. Two of five could take 230 ms. |
| `follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers`, the pacer's tests | The pairing has its 7 s again, and the case of 4 ms noise is back. | They are restored. |
| The simulator's hold model and timed reads | A moved deadline must name the previous offset. About half of the timed reads of version 7 use logical time. | They are stricter. Both kinds of read are compared exactly. |
| `payment_goes_from_authorization_to_refund_and_settlement`, `test_payment_service.py` | They raise an authorization, and settle from a close. | They are as strict. A settlement is still rejected once and paid once, now also after a repetition, and the final balance is the same. |
| `only_a_sustained_rate_of_entries_makes_a_node_busy` | It follows the new rule in `huge_pages.rs`. | It is as strict. The fourth case went with the minimum size of the heap. |
| `expiry_of_many_holds_of_a_closed_account*` | The holds have seven timeouts. | It is as strict. Its lower bound shows that the batch is full. |
| The reproductions of 7f9b254b | Four find the first file with a key, one opens its ledger, and one places leaders in both racks. One expects a payment without its secret parties. The eighth changes only a link. | They are as strict. The four no longer assert that only one file has the key, and the restricted stream must still contain no secret. |
| `call_queue.rs`, `sweep.rs`, `entry_sharing.rs`, `flapping.rs`, the slowness tests, the planner's tests | They follow new interfaces and constants. | They are as strict. |
| The mutations, `#[ignore]` | Two mutations and three expected failures are new. | No mutation was removed, and no test of f531ad97 is newly ignored. |

### The safe time of a wiped group

**5ace0b96 widened a window that 0.6.0 had closed.** In 0.6.0, a solo group answered a probe with no more than the time of its first record on one copy. With that commit, a wiped group without a tail passes it, or answers for its learner.

1. In a rack cut, credits are paid on tails in the survivor's rack.
2. The peer's node returns on another disk that lacks space. The probe passes, and the partners trim those credits.
3. The survivor's rack is lost, and the peer's original disk returns.

The repair is then incomplete, and reports a remainder. In 0.6.0 it was complete, as X20 requires. The commit also passes a learner with a log that is behind the leader's compaction, although a forced recovery can keep a learner.
The learner needs the space of just those records, so no guard keeps both. 2e7601fb has reverted that commit's changes to `safe_time.rs` and `partial_catch_up.rs`. Such a disk waits for space again, as in 0.6.0, and the commit's test is an expected failure.

[The earlier rule for a rebuild](../ledger/rebuild-stops-nothing.md#where-features-meet) has a window of the same kind, which needs the loss of the survivor and of a holder in the other rack.

### What was not read

The reader read the changed lines of the existing tests in `crates/`, of their inline test modules, of the simulator's tests and checker, of the mutations and the reproductions, and of the history checker's `check*.py`, `run.py` and `copy_episodes.py`.
It did not read the history checker's `load.py`, `mutate.py` and `bypass_episodes.py`, the simulator's network and links, the measurement scripts, test files that only gained lines, or new files beyond the exemptions above.
So it did not compare `restore.py` with the code that moved there. It read the product's code only where a verdict needed it.

Three later changes have had no second reader. `backfill_waits_for_the_checkpoints_of_a_slow_holder` no longer panics if it samples the status during the fence that names the holder.
The archive's former expected failure now expects its gap, and `forced_recovery_removes_its_lost_records` sets `last_epoch`.
