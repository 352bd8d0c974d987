# The independent check

## Problem

`twinlog bench` checks histories with the product's own client, and its authors also wrote the product. A wrong
assumption that both share passes. The Rust client also hides what a plain caller sees: it merges the outcomes of its
attempts, and avoids a replica that does not lead.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Linearizability | Search for an order per key, or use the offset that each reply names | Offsets. The check takes linear time, covers a whole group with its conditions and refusals, and has no "unknown" result. The benchmark already runs a searching checker. |
| Trims destroy the evidence | Skip trimmed ranges, or never trim | Trim only below what a subscriber has recorded, and only in groups with an even ID. The checker then knows every record, and can check gets of trimmed keys. |
| When may a write be lost? | Excuse single-copy writes after any wipe, or model generations | Generations. A loss without a new generation is always a violation. `disk-loss` waits until the peers have acknowledged alone, and excuses nothing. |
| Where does the test live? | Search `target/` for the binary, or a test of the `twinlog` crate | The second, because Cargo then builds the binary first. Its four clusters run in one test, so that it takes 20 s on 2 busy cores as well as on 32. |

## Does it find real bugs?

Tampered histories show only that the checker works. To test the load and the scenarios too, 13 mutations from
`scripts/mutations/mutations.toml` were built into a scratch binary. Each ran for 2 seeds of 10 scenarios, drawn from
`rack-cut`, `forgotten-leader`, `isolation`, `node-outage`, `slow-disk`, `survivor-loss` and `stale-replica-first`.

| Mutation | Seeds that failed | Checks |
|---|---|---|
| `skip-the-probe` | 2 | `Isolation` |
| `serve-a-read-before-its-confirmation` | 2 | `RealTimeOrder`, `ReadRange` |
| `ignore-min-copies-after-the-append`, `report-two-copies-while-solo` | 2 | `Copies` |
| `report-a-logged-write-as-not-applied` | 2 | `RealTimeOrder`, `Deduplication`, `Conditions` |
| `evaluate-conditions-without-pending-entries` | 2 | `Conditions`, `Atomicity` |
| `apply-a-retry-again`, `take-an-expired-producer-for-a-new-one` | 2 | `Deduplication` |
| `commit-on-the-leaders-flush-alone`, `commit-before-the-fence` | 1 | `SingleOrder` and others |
| `acknowledge-before-the-flush` | 0; 2 with 5 scenarios of `slow-disk` | `Flush` |
| `ignore-the-restart-marker` | 0; 2 with 5 scenarios of `survivor-loss` | `Durability`, `SingleOrder`, `Conditions` |
| `read-without-confirmation` | 0; 1 with 5 scenarios of `paused-leader` | `Conditions` |

The last row was a gap. A leader behind a cut starts to fence after 200 ms, before its peer campaigns, so no cut ever
produces a deposed leader that still counts as paired. `paused-leader` was added for it. Two seeds are too few to catch
every bug of this kind, so the test in the suite does not replace a run of many seeds.

## What it found

No run broke one of the five promises. These came from the runs, from careless use of the command line, and from reading
the code against its libraries:

| Finding | Found by |
|---|---|
| A leader that stepped down answered `NOT_LEADER` to calls that allowed forwarding. | `ReplyForm`, in every seed |
| The fault targets `rack-a` and `rack-b` ignored the rack of a node that was added later, so a rack cut was incomplete. | `Copies`, after `node-replacement` |
| openraft lets a restarted leader campaign although elections are disabled. A witness leader on an old disk could undo a CAS. | Reading `enable_leader_restore` |
| AWS answers a probe with 403 unless the role has `s3:ListBucket`, which would show only in the first rack cut. | Reading the docs of `HeadObject` |
| `cluster rebuild-store` discarded the registers of a healthy store without a question. | Careless use |
| `--marker-file` overwrote an unrelated file, and a node kept running with another cluster's witness. | Careless use |

## Wrong guesses

- A node that exited after `local heal` looked like a crash. The injected flush error had been waiting for the next flush.
- A dump that failed after `corruption` looked like a missing repair. The cluster had been stopped within a second of the
  detection. In a run with 200 groups, the next scenario wiped the peer before the scrub had found the damage, which
  destroyed both copies of a block. The scenario now ends only when `dump` can read the whole node.

## Second reading of changed fault tests

These tests were changed after they had failed. The audit's author read each change, after the audit's own checker was
finished, and ran none of them.

| Change | As strict? | Reason |
|---|---|---|
| Simulation: a backup of the store is restored only in clusters without moves. | Yes, for what is promised | The failure is a limit in `docs/reference/guarantees.md`. The exclusion was wider than that limit, and has since been narrowed to it ([simulation.md](simulation.md#changes-to-the-schedules)). |
| Simulation: schedules that lose the store force no voluntary recovery. | Yes, for what is promised | No party that survived knew the generation. This exclusion was wider than the limit too, and has been narrowed in the same way. |
| Simulation: the lowest drawn transfer rate rose from 128 KiB/s to 1 MiB/s. | **No** | The test was right. The product had changed: while flushes are slow, it uses an eighth of the configured rate, and catch-up then never ended under a load and a retention at which it had ended before. The new rate hid that. The product was then fixed, and 128 KiB/s is back. |
| Simulation: `needs_forced_recovery` also accepts a lost member of a register that names both. | Yes | It still requires destroyed storage and no intact, verified member, which is the case of R12. It trusts the replica's own report of being unverified. |
| Benchmark: a subscription may end with an error after retention has overtaken it. | Nearly | The old rule was wrong, and gaps and repeats are still rejected. But any "not applied" error counts, and the start offset is that at the end of the run. It now requires `OFFSET_OUT_OF_RANGE`. |
| Benchmark: an unreadable copy no longer counts as lost writes, and a moved replica is read again. | Yes | An unreadable copy of a paired group is still a violation. The read is repeated only if the metadata has changed. |
| Benchmark: only a running process is adopted as restarted. | Yes | It changes no check. |
| `full_disks_refuse_writes_and_recover` waits until every group is paired and commits, instead of asserting `copies = 2` for one append. | Nearly | It checks every group, and under load. It no longer read `copies` in a reply. It now also asserts `copies = 2` for the first append to each group after the load. |

Another reader, who wrote none of them, read the later changes and the recovery code that they concern.

| Change | As strict? | Reason |
|---|---|---|
| Simulation: an attested node is wiped after a recovery request that timed out. | Yes | Starting it on its old disk breaks the attestation, which is a documented limit. It is wiped only if the kept replica is still recovering and the register has not excluded the node in time. A request that is still in flight gets no such allowance, so that case can only fail a seed. |
| Simulation: a recovery may skip a generation when the store is rebuilt during it. | Nearly | Going beyond any stored generation is what keeps one from repeating, and a plan names only the lowest. Order, fences and histories are still checked. The allowance applies to any solo write over a register of another store identity in a group that was ever recovered, so one unrequested generation there would pass. It now also requires that no running replica has reached the replaced generation. |
| Simulation: the exclusions of `limits.rs`. | Yes | Each is a limit in `docs/reference/guarantees.md`, and narrower than the rule that it replaces. Members of a paired group get no exclusion, which is stricter than the limit. Any other replica that has not seen the newer register skips a restore, even one that cannot campaign. |
| `full_disks_refuse_writes_and_recover` asserts `copies = 2` after the load. | Yes | It only adds an assertion, for every group and without a retry. |

## Result on the final code

Commit `f46b97f`, on one machine with the data on tmpfs: seeds 4000 to 4079, with 10 scenarios each, had no violation.

```sh
twinlog-audit local --program target/release/twinlog --seed 4000 --seed-count 80 --recovery-timeout-s 30
```

They ran as 20 processes of 4 seeds, and recorded 6.1 million replies, errors and timeouts included. Among them were
609,595 acknowledgements with two copies, 288,445 with one, and 104,475 deduplicated ones. The scenarios forced 113
recoveries. Earlier, seeds 3000 to 3079 had no violation on `db83cb3`, and seeds 2000 to 2099 had none on `4bce865`.

Three small changes followed: the default binary, the interval of the memory check, and the wait of `cluster status`. On the
last of them, `07bba69`, the author of those changes ran seeds 5000 to 5079, without a violation.

## On separate machines

Commit `f46b97f` had no violation on 8 nodes with 4 cores each, in two racks. Each node, each of the three witness
processes and the load had a machine of its own.

```sh
twinlog-audit remote --endpoints "$ENDPOINTS" --duration-s 92 --groups 48 --rate 1500 --recovery-timeout-s 40 \
  --exclusive --history audit.jsonl
```

Each power loss dropped the unflushed writes and the restart marker. Times are seconds since the start of the load.

| Fault | Times | Acknowledgements of new writes |
|---|---|---|
| Power loss of rack A while paired | Loss at 6, restart at 9 | One copy, then two after the restart |
| Rack cut, with a power loss of both racks during it | Cut at 18, loss at 22, restart at 24, heal at 29 | One copy, also between the restart and the heal |
| Power loss of all nodes and the witness | Loss at 37, restart at 41 | None, then two copies after the restart |
| Power loss of rack B, then of its solo survivors in rack A | Losses at 52 and 57, restart of B at 59 and of A at 62 | One copy until 57, and none while only the stale rack ran |
| All nodes cut off from the witness, with a power loss of rack A during the cut | Cut at 73, loss at 74, restart at 76, heal at 79 | None from the loss until the heal, then two copies |

The run recorded 303,668 replies, errors and timeouts included. Among them were 31,895 acknowledgements with two copies,
6,679 with one, and 5,324 deduplicated ones. All 48 groups were paired at the end, without a forced recovery. Earlier runs
with the first four faults, on 20 nodes (`ff48ae3`) and on 8 nodes (`4bce865`), had no violation either.

## Release 0.2.0

Another model, which wrote none of this release, extended the audit from the docs and the `.proto` files.

| Question | Options | Choice |
|---|---|---|
| A trim takes no offset, so when has a key expired? | Record the position of each trim, or bound the start offset by the times of the calls | The bounds. A reply must fit one start offset between the highest that was reported before the call and the highest that was requested before its end. |
| How is a request with one changed field told from the original in the log? | Other values, or the same ones | The same values, or a comparison that skips the field would not show. So it is sent only after the original has an outcome. Requests with other values also race with the original. |
| Two old disks lose writes with two copies. How is that checked? | Excuse the loss, or put the current disks back | Put them back. Nothing may be acknowledged on the old ones, and nothing is excused afterwards. |

Nine mutations were built into scratch binaries, and each ran for 2 seeds.

| Mutation | Seeds that failed | First checks |
|---|---|---|
| `answer-another-request-with-the-first-result` | 2 | `Durability`, `Copies`, `Conditions` |
| `look-up-an-idempotency-key-without-pending-entries`, `drop-an-idempotency-key-at-its-trim` | 2 | `Deduplication` |
| `scan-does-not-catch-up`, `scan-ignores-the-memtable` | 2 | `ScanResult` |
| `leave-the-replicas-of-an-old-disk-trusted`, `serve-with-two-lost-directories` | 2 | `Isolation` |
| `ignore-a-record-that-went-back` | 2 | `SingleOrder`, `Availability` |
| `evaluate-an-expiring-key-without-a-pending-trim` | 0 | The append overlaps the trim in time, so the bounds allow either order. The simulation knows the order. |

One expectation was wrong. After both replicas of a paired group had started on old copies, their current disks did not
resume by themselves. The docs promise that only for a lone survivor, and a displaced disk cannot know what its copy
acknowledged. The scenario now forces a recovery and requires every write with two copies, and the runbook names the case.
Two other failures were the driver's: the copy's marker kept `local down` from deleting its directory, and a status was
requested before any node listened.

### Second reading of the tests that changed since 0.1.0

Every test function of `73063be` was compared with its text at `95269d6`, and so were the simulator's checker, limits,
convergence and schedules, the benchmark's checker and the mutations. Changes of names, types and error texts are left out.

| Change | As strict? | Reason |
|---|---|---|
| `money_is_conserved_and_each_transfer_applies_once` | **No, restored** | It repeated every transfer before it compared the balances, which would have applied a lost one again. It also accepted a timeout of any transfer. Repeats of reported transfers must now leave all balances unchanged, and a transfer within one group must succeed. One across groups may fail on one copy, by design. |
| Simulation: the longest stall of an overload fell from 6 s to 1.5 s. | **No, restored** | With 6 s and without the next exclusion, 16 of 3,000 seeds failed, all of them throttled. Four never paired. In the three whose logs were read, the operator's only forced recovery timed out behind a flush that outlasted the end of its fault, which any seed can meet. The schedule now waits for that flush, and seeds 0 to 3999 pass. |
| Simulation: no overload while catch-up is throttled. | Yes, for what is promised | The other 12 of those seeds all had a transfer rate of 128 KiB/s. With a longer timeout all passed, and the slowest paired after 57 s. They were slow, not stuck. |
| `start_cluster_with_large_records` sets `stalled_reader_timeout` to an hour. | **Partly restored** | `unread_replies_are_bounded` needs it, because such a reader is now ended, which has tests of its own. The slow subscriber passes with the default, and uses it again. |
| `slow_store_prolongs_only_the_wait_for_a_rival_that_needs_it` expects 270 s instead of 13.5 s. | Yes | The cap hid an estimate that outages inflated. Both values are exact, and `outages_do_not_enter_the_round_trip` now tests the cause. |
| The closed pipe in `commands.rs` runs `read` instead of `export`. | Yes | `export` must now fail there, which `exports.rs` asserts. |
| `read_obeys_its_limits_and_waits_at_the_end`, and the comparison of an import with its export | Yes | A reply ends with an append, and the old limit is still tested. Only timestamps and append boundaries are left out of the comparison. |
| Simulation: `RecoveryCause`, with a member that lost its membership, a superseded kept replica, and a member without space | Stricter | The old rule recovered any leaderless group with a flipped bit, any number of times. Each cause now needs an injected fault and a matching state, and is used once per circumstance. It still trusts the replica's own status. |
| Simulation: the time to pair is 15 s, or 30 s if throttled, and restarts at a forced recovery. | Nearly | It was 30 s in all. With a limited disk the load now stops first, so pairing under load after a full disk is no longer required. In exchange the disk is no longer unlimited at the end. |
| Simulation: `compute_min_capacity` enlarges a disk, and a second fill is skipped without a reserve. | Stricter than before, but generous | The old fault ended by removing the limit. The bound includes the product's own count of unwritten bytes, so a node that cannot write gets more space. `tests/capacity` has real limits. |
| `full_disks_refuse_writes_and_recover_with_space` accepts `DISK_FULL` from either node. | Yes | A trim can now free B and move the leadership. Only a leader gives that error, and the final checks are stricter. |
| `largest_appends_replicate_and_catch_up_within_the_frame_limit` appends until the size is reached. | Yes | The count of 34 was only the means to that size, which is still required. |
| `scrub_repairs_a_damaged_segment_from_the_peer` flips 200 bits instead of 20. | Yes | The flips are the precondition. The assertion is the same, and more must be repaired. |
| The scripts draw no scans, after two had failed with them. | Yes | They never had any. With a share of 5%, all 55 scripts passed at `648de61`. |
| Simulation: `limits.rs` and the rollbacks that need `--old-disk` | Stricter | Each exclusion shrank to a window of R17. The new ones apply only to new faults. |
| Simulation: a request may commit twice once its idempotency key has expired. A get may match any state at its offset. | Yes | The expiry is checked against the trims and the true time, and the states against the start offset at the call. Appends are now compared in every field. |
| Simulation: `ages.rs` accepts a trim that a forced recovery logs again, and producer expiry by a share of the memory. | Yes | Both are documented. The first was wider than needed, and has been narrowed to the offsets that both generations share. |
| Benchmark: the rules for an undetectable rollback and an unpaired group | Stricter | Both excuse less. The new exemptions apply only to payments. A deduplicated payment is exempt from the flush and isolation rules. |
| Storage: `random_faults` accepts compaction up to a committed trim before the replica has applied it. | Yes | Only after a disk was limited, and it asserts that bound. |
| Storage and API: eight tests of dropping a damaged block were replaced by those of lost ranges. | Nearly | The feature was replaced. Revived keys, lost expiries and missing files have successors. The race of a repair with a dropped tombstone has none: the storage tests pass without that condition of `apply_repair`. The old sequence is now excluded, because a prefix is not repaired while a range is lost. |
| Storage: a directory without `manifest` or `node` starts empty instead of being refused. | Yes | That is the documented behaviour. The tests assert that the files are kept, and that a foreign file is still refused. |
| `metrics_count_calls_and_cover_the_alert_rules` skips `twinlog_cas_*`. | Yes | The CAS service's test requires exactly those. |
| `leader_that_answers_within_the_hedge_delay_causes_no_probe` lets the node answer another group meanwhile. | Yes | A node that answers no group is now probed after 75 ms, as documented. A new test has that bound. |
| `repeated_failures_delay_the_rejoin` fails every 5 s instead of every second. | Yes | The delays are the same. Failures in quick succession now count as flapping, which the simulation's `failover.rs` tests. |
| `damaged_leader_hands_over_until_it_is_repaired` expects at least one damaged replica instead of one. | Yes | It deletes every data file, and whether the second group has one depends on timing. |
| Mutations | Yes | All 54 remain. Four follow moved code, and break the same rule. |

### Result

On one loaded machine, with the dev profile and four clusters at once, no run broke a promise.

| Commit | Seeds | Scenarios |
|---|---|---|
| `648de61`, `b994b42`, `95269d6`, `88ce051` | 300 to 311, 600 to 615, 800 to 815, 900 to 911 | 10 of all for each seed |
| `8d474f0` | 400 to 408 | 8 of those that destroy or replace data. The driver's early status request ended seed 404. |
| `9b78941` | 700 to 711 | 10, with 3,000 operations/s on 4 groups, and 8 MiB of memory |
| `318f668` | 1100 to 1107, and 1000 to 1003 | 10 of all, and `--every-scenario` |

## Release 0.3.0: verdicts, clocks and operator commands

This is a model-written review, by a model that wrote none of the code. Each finding was reproduced on real processes, and is fixed.

| Finding | Cause |
|---|---|
| `rebuild-store` resumed a survivor, or a pair, on old disks in the same generation. | A register that does not contradict a disk was taken as proof ([false-verdicts.md](../protocol/false-verdicts.md#a-power-loss-of-the-whole-site)). |
| A renewed certificate of the wrong CA made every node refuse new connections at once. | The reload checked the key, the role and the expiry, but not the chain. |
| A private key from a pipe, as in `--tls-key <(...)`, no longer loaded. | The watcher read the pipe first. |
| `move-group` to a draining node waited for its stall timeout, and named another cause. | No check. |

These were judged by reading, and kept:

- **The nodes compact a shared etcd.** That deletes no current value, while a full etcd refuses the writes of all its users.
- **A 0.2.0 node reads a rollback mark correctly.** The mark keeps the outdated stamp, whose counter is all that 0.2.0 needs to revoke the store.
- **A rebooted solo leader's timestamps can be early.** Its time marks are unconfirmed, so no deletion follows from them. Late ones would stay in the log.

| Changed test | As strict? | Reason |
|---|---|---|
| Model: a replica of an earlier generation may apply entries (walk 302,353). | Yes, for what is promised | Only one that can neither vote nor serve, only up to the index already committed, and each entry is still compared. |
| Model: `upgrade` became `first-record`. | Stricter | The budgets are the same, and exclusion is now required from the first step. The removed state, a node that may not write its record, no longer exists. |
| `majority_outvotes_one_wrong_clock` became `step_of_either_rack_is_neither_confirmed_nor_used`. | Yes | The old expectation was the fault: one rack outvoted the other. The estimate must still be exact, and one wrong peer must still not end the confirmation. |
| Simulation: `format_version_1_counts_only_the_time_that_a_process_runs` was removed. | Yes | That clock was removed. `survivor_that_restarts_with_ever_other_clocks_keeps_counting_ages` tests its successor. |
| Simulation: `future_timestamps_of_format_version_1_age_after_the_upgrade` was removed. | **No, restored** | Migrated data can have such timestamps, and only a unit test was left. `records_with_future_timestamps_still_age` requires the trim again, and also that it is not early. |
| The S3 mocks answer with the body `NoSuchKey`. | Stricter | That is what S3 sends, and the assertions are unchanged. A new test refuses the bare 404. |
| Simulation: the checker follows a retry into the next generation. | Yes | It used to skip kept entries that their generation had not committed. It now records them, so a second application fails. A logged refusal may match the state at an earlier attempt, as it already could within a generation. |

## Release 0.3.0: storage, repair and catch-up

This is a model-written review, by a model that wrote none of the code. Each finding was reproduced in the simulation or in
the storage tests, and is fixed.

| Finding | Cause |
|---|---|
| With both copies damaged, a repair dropped a producer's expiry, so its old request could apply again (storage seed 51,311). | The peer had forgotten a trimmed lost range, and kept the expiry only as a row. A request for the available part got the gap without that row. Such a chunk is now refused, and a salvage follows. |
| After a short outage, a group stayed on one copy until a rebuild of other groups had nearly ended. | Backlogs from 16 KiB go by transfer, and the sender and the receiver each had one queue for all sizes. |
| A node that was short of space reported an intact WAL file as lost (storage seed 61,215). | A check of the files overlapped the replacement of the prepared file by a smaller one. |
| One damaged record made a node refuse lookups of intact keys with `OVERLOADED`. | The wait for a repair counted as a wait for the disk. |

A key cache of 2 KiB could hide a stale entry. With 128 KiB and more transfers, 6,000 simulation seeds and 300 storage seeds passed.

Kept: no scrub reads the manifest's base. It has two copies, and the loss of both has the effect of a lost manifest.

| Changed test | As strict? | Reason |
|---|---|---|
| `transfer_keeps_to_its_rate` averages over 5 s instead of 1 s. | **No, restored** | Only the lower bound needs that. Each second has the old upper bound again. |
| `runs_of_version_1_are_read_and_rewritten` | **No, restored** | It no longer required filters for those runs, which a full disk keeps. |
| `random_faults` accepts a group that needs the operator, and failing keys on its stale replica. | Weaker for liveness, stricter for safety | The old rule was met by overwriting intact records, which each installation now checks. The exception needs losses that may include the key index, and is a limit in `docs/reference/corruption.md`. It accepts any peer that is behind, which is wider than that limit. |
| `random_faults` accepts `SlowLookups`, and drops the snapshot event of a removed replica. | Yes | The refusal is documented, and the final reads do not accept it. Storage withdraws that event too. |
| `trim_makes_room_on_a_full_disk` counts the reserve file apart. | Yes | The reserve grew from 32 to 48 KiB by design, so the old sum failed for 527 of 2,999 boot IDs. The other files keep their 68 KiB. |
| `full_disk_stalls_writes_across_a_restart_and_recovers` writes 1,000 keys instead of 200. The test of a foreign file also deletes the manifest. | Yes | Both are preconditions, and the assertions are the same. |
| `election_does_not_send_a_full_follower_its_backlog` added 8 groups, and cut the witness delay from 500 to 100 ms. | **No, restored** | The case with one group has 500 ms again. |
| `fill_both_disks` appends until the status shows both disks as full. | Yes | The condition is the same. |
| Two storage tests wait 100 ms for a job. | Yes | Pacing used to take no simulated time. |
| Simulation: an append may commit again after a forced recovery has lost it. | Yes | It still commits at most once in each history, and an unlogged "not applied" still holds in all generations. |
| Simulation: the operator restarts a node that yielded to its copy, and repeats a recovery whose node has stopped. | Yes | Each needs its injected fault. |
| Simulation: the exceptions for format version 1 and their tests were removed. | Stricter | No cluster runs at that version. |
| `most_exposed_groups_pair_first_while_they_stay_busy` skips groups that hold an election at the heal. | Nearly | Such a group starts paired and bypasses the queue. As before, it tests the order only for entries, although transfers are now the usual path. |
| `catch_up_peer_and_learner` cuts B off from the witness until A commits alone. The reviewing model made this change. | Yes | In one seed B won the register before any catch-up, which is allowed. The seeds and the limits are the same. |

## Release 0.3.0: front end, client and commit path

This is a model-written review, by a model that wrote none of the code. It found no lost data and no wrong answer. Each finding
was reproduced on real processes, and is fixed.

| Finding | Cause |
|---|---|
| In a rack cut with slow or lost register replies, both racks became unready, one for 5 s, and a leader failed its calls. | One failed batch or 200 ms of silence counted as an unreachable store. A probe must now be overdue too. |
| A forwarded append of 2 MiB with a slow commit got an unknown outcome from a healthy leader. | The link skipped its only ping while it was still sending. |
| A node whose main thread stood still for 350 ms suspected its healthy peer. | Storage threads ran iterations meanwhile, with the frames unread, and so hid the pause. |
| Cancelled waiting reads made a node refuse all payments until their wait ended, as in 0.2.0. | The shard still held them within `max_pending_call_bytes`. Charging them to the client would refuse that client's payments, so they end early instead. |

grpcio and grpcurl got the specified statuses for deadlines, oversized and compressed messages, and unknown methods. Kept:

- **A unary call ignores a second message.** No generated stub can send one.
- **A solo leader without the witness stays ready, and holds writes until their deadline.** No other node could serve them.
- **The benchmark does not flatter the nodes.** A call that its unary client refuses is a miss. It now touches its history before the
  run and gives each client 5 ms more to start, so some of a gain over the benchmark of 0.2.0 can be the load generator's.

| Changed test | As strict? | Reason |
|---|---|---|
| Fault scenarios no longer run porcupine. | Nearly | The main checker still rejects every tampered history, but only the audit gives a second opinion now. |
| The client's `format_gate` tests, the frame and hello of version 1, and the refused payment in the upgrade were removed. | Yes | No node runs at version 1. The client's refusal and the bytes of version 2 are tested. |
| `generation_changes_only_for_a_call_without_an_unknown_attempt` became three tests. | Yes | The old expectation was the fault. A caller's generation still never changes. |
| `other_replica_forwards_while_only_this_client_cannot_reach_the_leader` | Stricter | The client must return to the leader one call earlier. |
| `arbitrary_bytes_decode_like_the_generated_code` accepts the refusal of an unknown field. | Yes | Only if the generated code dropped bytes. It now also requires each of that code's errors. |
| `subscriber_never_sees_a_record_that_does_not_commit` subscribes again. | Yes | Only after the documented error, at the same node, with the same expected records. |
| `fault_file_is_reloaded_on_signal` and `fill_both_disks` poll for their conditions. | Yes | The conditions are the same. |
| The node's metrics test skips `twinlog_relay_*`. | Yes | The relay's test requires exactly those. |
| `real_packet_drops_keep_every_promise` is ignored by default. | Yes | It used to pass silently without root. `.ci/test-packages` runs it. |
| A repeated `--old-disk` is refused, and a node survives a replaced directory. | Stricter | Both old behaviours could hide a write, which the tests now make. |
| Imports pass `--allow-other-groups`. The upgrade tests start from 0.2.0. | Yes | Upgrades now also check idempotency keys and lost witness directories. |
| The allocator's test, which failed 2 of 16 runs beside other tests, has its own process. That of huge pages accepts a kernel without the advice, and `machine_with_several_nodes_fails_as_a_whole` polls for its 8 solo groups. The reviewing model made these changes. | Yes | The expected values are the same. |

## Release 0.3.0: the check from outside

This is a model-written check, by a model that wrote none of the code. It ran on one machine with 32 cores and one disk, at a load
average of 20 to 260. No run lost a write or gave a wrong answer.

| Promise | Method |
|---|---|
| The five promises, one outcome per request, "not applied" through the forwarder, relays | The audit, now with TLS in half of the seeds. Appends without a key follow `leader_address`. |
| The retry loop in a cut, idle subscriptions, moves off a slow node | Three new scenarios. Each fails on 0.2.0, as it must. |
| A rolling upgrade and its reversal, with catch-up and repair between the releases | `--previous-program`, with each rack in turn on the new release |
| Full disks, etcd and S3 | `remote` against nodes on tmpfs mounts that another program fills, with kills and pauses, on each of the three stores |
| The deployment guide, certificate renewal, restart waves, `move-group`, `move-leader` | Its configurations and commands on 2 cores, without systemd. The retry loop of `docs/reference/api.md` ran meanwhile with grpcio and TLS, also through a paused rack and a wipe. Each of 8,623 and 10,869 payments is in the log once. |
| Programs for 0.2.0 keep working. | 34 data commands of its CLI print the same against both releases. Its Python example and tests, its ledger, and configurations with every key work. |
| Data of 0.1.0 opens. | `migrate`, then the same records, keys and producer result |

| Commit | Seeds | Runs of the audit | Replies | Acknowledged with two copies, one copy | `fault-test` | Reproductions of known faults |
|---|---|---|---|---|---|---|
| `33700f3`, `6337161`, `f01af5b` | 930100 to 931403 | 92, 21 of them upgrades | 11.5 million | 766,477, 354,037 | 12 schedules | 31 of 32 |
| `2064b6a` | 940000 to 940503 | 43, 8 of them upgrades | 5.4 million | 370,368, 124,066 | 24 schedules | 31 of 31. The longest had not ended. |

| Finding, each fixed | Found by | Cause |
|---|---|---|
| A move back to a former peer never started, and `cluster rebalance` waited for nine minutes until it was interrupted. | Seed 931403 | Replacing a peer did not end its queued stream, which the next learner on that node inherited. The first regression test passed without the fix, because its peer had no stream yet. |
| A node that exited after a failed flush aborted with a panic of Tokio. | Seeds 930602 and 930606. In 60 scenarios of `disk-error` it happened 5 times before the fix, and never after it. | A task that had changed threads polled a timer of the runtime that had shut down. |
| The ledger, of 0.2.0 and of today, compiled only as a part of the workspace. | Compiling it alone | `TlsOptions` had lost `clap::Args`. That is now a default feature of the client. |

| Other failure | Cause |
|---|---|
| Seed 931204: acknowledgements were faster than the slow node's flush. | The audit had an outdated placement. The logs show that the controller had moved groups off that node 8 s earlier. It now reads the placement after each scenario. |
| Seed 940301: no replica left a slow node. | The only destination had been slow a minute earlier, which excludes it by design, but the docs did not say so. The scenario now ends with a restart of the controllers, and four seeds of three such scenarios pass. Nobody else has read these two changes. |
| With 1,000 new subscribers, one append took 649 ms (limit 500) at a load average of 136. | Not measured. Four other runs had 117 to 410 ms, and three with one subscriber 6 to 7 ms. |
| `fault-test` seed 940406 verifies reads but no record. | Its retention of 4 s trims them before the final reads. |

Real power loss, partitions between separate machines and a fresh clone were not part of this check.
