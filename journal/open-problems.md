# Open problems

Every known fault, failing seed and missed target, with its figure. This is the state in **pass 3** of the four passes on correctness.
Format version 4 is in use and unreleased. Pass 3 is the last that may change it or the protocol. Its storage fixture is not written yet.

## Open bugs with a failing test

The scripts are in `testing/reproductions/expected-failures.txt`. Each bug is in the README, and has a file `bug-NAME.md` or is in that of its parent.

| Bug | Harm | State |
|---|---|---|
| `lost_edit_hidden_by_later_limit` | Loss | Not tried. Design: a version for each limit, in format version 4. |
| `paused_pair_trims_by_old_limit` | Loss | Not tried. Design: wait for a poll after a pause. |
| `restored_store_elects_fenced_replica` | Loss | Proof, with a second reader. The window could be narrower: an idle survivor checks only once per period. |
| `cas_service_accepts_memory_image` | Loss | Proof, with a second reader. The script restarts a copy, which could be refused at a cost in availability. |
| `old_command_expires_idempotency_key` | Wrong answer | Proof, with a second reader. Narrowed, and the script does not measure by how much. |
| `trimmed_old_result_hides_other_amount` | Wrong answer | Proof, with a second reader. |
| `distant_old_result_hides_other_amount` | Wrong answer | A search of 1,024 single reads stalled a node. A paged one is not tried. |
| `rebooted_solo_leader_on_etcd_stamps_wrong_time` | Wrong answer | etcd sends no time. |
| `large_records_hide_other_amount` | Wrong answer | Not tried. |
| `old_client_reorders_refused_append` | Wrong answer | From the fix of `recovery_applies_declined_payment`. Design: an unknown outcome for that refusal. |
| `recovery_applies_refused_fallback` | Wrong answer | Not tried. |
| `crash_during_move` | Outage | Three designs, none built. The third needs a flag in format version 4. |
| `full_etcd_stops_solo_reads` | Outage | From the record per batch. Design: read without a transaction. |
| `client_port_blocked_with_two_nodes` | Outage | A one-way block could be told apart. Not tried. |
| `late_mount_after_disk_change` | Outage | Not tried. Design: the controller edits the metadata when a mount differs. |
| `archive_keeps_disk_full` | Outage | Deleting an archive could lose data. No status shows it. |
| `follower_refuses_snapshot_under_load` (an ignored Rust test) | One copy | 3 of 400 seeds, not traced. |
| `forwarding_refused_without_common_name` | Refusal | Proof, with a second reader. |
| `controller_restart_forgets_leaders` | Small | Not tried. |
| `losing_candidate_deposes_leader` (an ignored Rust test) | Stall of 45 ms | The fix in the refused work changes two rules, and is not ported. |

## Remainders that no test shows

- The windows in `docs/guarantees.md` other than the restored store, a forgotten vote after such a revert, and a former directory on a lost store.
- A fully isolated pair keeps its retention limits. A rebuild from an outdated cache reverts edits of nodes and placement. A generation can repeat
  if a restored store is never rebuilt. With the same block corrupt on both replicas, `recover` does not name the lost offsets.
- Nothing behind a corrupt WAL record is kept if the log's first entry is destroyed. A sector that returns to its earlier contents looks torn. A stale
  first copy of `manifest` or `node` is used.
- `restart_forgets_damage` for a crash during one manifest write. A bad sector that takes a small key run's page and its filter. Orphans of a group
  that moved before any offer. An expiry that was lost before `finalize-upgrade` blocks scans.
- Without TLS, a flipped bit and a lost reply leave an etcd key missing, and one in a second metadata chunk can delete a range. On MinIO a write
  counts twice if both its requests are delayed and both keys deleted.
- An import can take another writer's equal append for its own, and an idle client can get an unknown outcome, in the cases that their files name.
- Only one CA per cluster keeps a generated client from a reused address. Without TLS, a removed node of 0.1.0 can drop the headers of a producer's append.
- `import_applies_partial_transfer` for exports of 0.3.0, `signal_drops_subscription_reply` for 6 of 4,200 signals, `blocked_log_pipe` for a file
  on a stalled disk, and `name_server_down_fails_failover` for a new client.
- Over about 5,000 subscriptions per node and client poll instead of waiting. Four consumers of 4,000 groups on one host had 38 of 50 `Subscribe` calls refused.
- Shedding gave 43 to 174% of the measured capacity in three runs of `unary_retries_collapse_node`, the lowest on the final code. Its limit is 40%.

## Simulation seeds

- 7009651 at `852f9453` is not paired after 30 s, and is not traced. The other 29,999 seeds from 7000000 on pass.
- 111613 at `f072172`: a download leaves a full follower no space for a manifest. Not traced.
- 6032707 at `9e339d3`: a throttled move finishes 12 s after the bound, so such a seed can recur.
- 5002260 and 14029 were not traced. A scripted test of their symptom failed, and passes now. `wal_writes_exhaust_reserve` got no fix, and did not show in 34,000 seeds.

## Leads

Read or seen once, and not reproduced. The first four could lose data or give a wrong answer.

- In 7 of 39 runs with WAL damage, a forced recovery lost records that one disk had. None is minimized, and one later fix may cover some.
- `GENERATION_MISMATCH` needs no proof of leadership.
- `find_repair_source` ignores lost keys below the trim point, and the verification of `recover` ignores transient read errors. A repair that waits 60 s
  behind other downloads counts toward a salvage. An import ignores a scan's `key_count`, and does not check `--min-copies` for earlier batches.
- A restored backup from before a rebuild, or a delayed `announce_recovery` on MinIO, could make a revoked identity valid. A step back to 0.3.0 can overstate two copies.
- Each solo batch adds a version in a versioned bucket (10 to 34 ms within 80 s), and a revision with `keep_etcd_history`. etcd's compaction in a long cut
  is untested. `/readyz` stays 200 with only a relay or a lost store. An isolated solo leader holds reads until their timeout.
- The rack cut on MinIO fails four to five times as many calls as before `record-per-batch.md`. Not traced.
- `--disks-are-current` did not resume groups with a node of 0.2.0. A removed node can raise retention limits after a rebuild. A drain's limit also throttles a
  rebuild. `rebalance` omits a silent node. Failed and slow nodes count separately toward a rack failure. `move-leader` gives up during an index merge.
- With flushes of 200 ms, a leader's return takes three extra terms, and one reply has `copies = 1`.
- A full or damaged leader does not hand over during a move. Repairs may use up a full disk's reserve. `MAX_UNINDEXED_ENTRY_COUNT` counts entries, not rows.
- Beside frequent trims, `tail` failed in 2 of 40 runs and `export` in 3. A failover restarts a read's wait. `connect` can exceed its timeout by 12 s without DNS.
  Older nodes may refuse an import's batch near 2 MiB. One unavailable group stops the ledger's `recover`.
- 1,000 concurrent scans make their client shed payments. `--producer-id` should stop at 16,384 sequences. An asyncio subscription fails in a second event loop.
  The retry loop follows a cycle of two hints. A failing controller with a blocked log may never exit. Cached S3 replies fail edits.
- Repeated `replace-node` runs left 20 and 4 replicas on the nodes of a rack. A TLS reload does not check `serverAuth`. `check_release` passes an old
  CAS process that answers with an error.

## Gaps in the checks

- Testers only read, or did not see, these fixes of pass 2: the attested node, the store's clock, orphans, read errors, transfer and hello checksums, slow links,
  key run checksums, the detector's new signs, S3 credentials, several refusals of `rebuild-store`, DNS, and most fixes of their own finds. No tester used real power losses with torn sectors.
- 8 of the 40 exhaustive model scenarios, among them `old-disk`, did not finish on the final protocol. The new tests of the record per batch were seen to fail only together.
- `confirmed_time_is_saved_late` has no deterministic test. No second reader has checked the model's looser guard in `50374a7a`, or the tests that replace `lossy_replica_leads`.
- Most scripts ran fewer than 20 times. No model covers the CAS service's rule for starts.
- `limits::endless_stream_of_calls_does_not_starve_another_client` failed in 1 of 16 runs at a load of 110: its other client waited over 100 ms for the CPU.
- CI skips `unary_retries_collapse_node`, and its covering test checks only the detector. A second reader compared 162 lines of `covered-by-tests.txt`, and not the later ones.
- Looser tests, besides `changed-tests.md`: the simulator's isolation check accepts `copies = 1` from a pair, and the harness excuses any such write in a restore. The jitter test has no sparse links.
  No test checks that the stop for a later generation is durable. The CAS faults `witness_delay` and `witness_limit` spare node records.
- A follower that returns before its fence lands causes replies with `copies = 1`, which 0.3.0 did not. That is the safe answer, and only the document changed.
- The simulator still excludes some copies and swaps of disks.

## Speed targets

These are figures of 0.3.0. `record-per-batch.md` and `cost-of-fixes.md` have what the fixes changed.
The median of three runs, with the worst in parentheses, from `release-comparison.md`. Latencies are p99 in ms unless named. A figure with
† is from `f765487`, before `client_poll_interval`. One that names a journal entry is from an earlier build of 0.3.0, and was not repeated.

| Measure | Target | Figure | Result |
|---|---|---|---|
| `many-clients`, healthy and solo | Under 10 | 5.1 (5.3) and 6.6 (6.6), in the first 17 s, without the kill | Met |
| The same with `--tls`, whole | Under 10, within 3 s of the start | 7.6 (8.1) and 13.7 (17.2). The warm-up of 5 s is not measured. | Healthy met, solo missed |
| Its cut between the clients and a node | Stall of 300, no failed call | 261 (277), with TLS 261 (292), none failed | Met |
| `authorizations-rack-cut`, unary at 50,000/s | 10 healthy, 15 solo, stall of 300, no failed call | 35 (55), 219 (424), 410 (530), none failed | Missed |
| `peak-payments`, unary at 100,000/s | Under 10 | 10.0 (10.5), for 8 s | Missed |
| Payments beside 1,000 subscribers | Under 20, no fence, within the memory budget | Appends: 14.1 (18.5), no fence, 125 MiB (`front-end.md`) | Met |
| Twice the capacity | 80% of it succeeds, normal p99 after 2 s | Disk reads 88%. CPU 100%, but 0 for unary clients without a limit (`front-end.md`, busy machine). | Missed for those clients, otherwise met. The p99 afterwards is not measured. |
| `authorizations-rack-cut`, catch-up | Under 10, paired within 3 s | 12.4 (13.2). Paired after 2.3 s (2.6, and once 4.4 †). | p99 missed, pairing met |
| The same with a cut of two minutes | Every second under 10, paired within 30 s | One cut of 50 s: worst second 15, paired after 10 s (`catch-up-by-transfers.md`) | Not measured, and missed at 50 s |
| The same while a wiped node is rebuilt | Every second under 10 | Worst second 9 (`catch-up-by-transfers.md`) | Met in one shortened run |
| A group with a fifth of the load, whose leader hangs | As for the rack cut | 10.0, paired after 2.8 s (`catch-up-by-transfers.md`) | p99 missed in one shortened run |
| `many-nodes`, solo and catch-up | Under 10 and 20 | 17 (29) and 86 (112), eight runs (`failover-timing.md`) | Missed |
| `many-nodes`, stall | 200 in every run | 184 (380), the same runs | Missed |
| `many-nodes` on etcd with relays, solo | Under 15 | 367 and 482, two runs (`failover-timing.md`) | Missed |
| 500,000 probes/s from 2,000 connections | Under 3 | 10 (12) with 10 or 12 relays, up to 86 with more (`relays.md`) | Missed |
| `slow-node` | `slow` within 10 s, under 10 within 60 s, no single-copy acknowledgement | 5 s, 11 s (12), none (`slow-nodes.md`) | Met |
| 600 machines, solo and catch-up p50 over the healthy one | 1.4 | 1.95 and 1.59, one run (`separate-machines.md`) | Missed |
| 600 machines, pairing and failed calls | 5 s, none | 2.2 s, none, the same run | Met |
| `peak-payments`, highest rate under 10 | 800,000/s | 500,000/s has 8.6 (9.7), for 5 s. No rate between that and overload, at 816,000/s (805,000), was run. | Missed |
| Node CPU per payment at 400,000/s | 20 µs | 33.3 (33.6) | Missed |
| Node CPU per payment in overload | 10 µs | 16.6 (16.8) | Missed |
| Client and load per payment at 400,000/s | 7 µs | 16.9 (16.9) | Missed |
| `peak`, highest rate under 10 | 600,000/s | 300,000/s has 7.5 and 10.5. 400,000/s has 105 (106) †. | Missed |
| `authorizations`, all 150 s | 4.5, at most 3 seconds at 10 or more | For 40 s †: 8.1 (8.1), 3 seconds (4). One whole run: 7.3, 1 second (`background-cost.md`). | Missed |
| The same on 16 cores | Under 10 | | Not measured |
| Bytes written per payment there | 2,000 | 2,176 (2,188), for 40 s † | Missed |
| `slow-node` before its fault, node CPU per payment | 350 µs | 599 (644) (`front-end.md`) | Missed |

## The front end of a node

- On an overloaded machine, 1,000 new subscribers delay an append of another group by 117 to 649 ms (`independent-check.md`).
- The unary rack cut has a healthy p99 of 12 to 55 ms and a solo p99 of 116 to 424 ms, against 4.0 and 13.5 in shorter runs of an earlier build.
  The time is outside the leader, and its cause is not measured (`release-comparison.md`).
- In unary peak-payments.toml at 100,000/s, nodes and load take 23 of 32 CPUs.
- Without TLS, a member cannot tell a forwarding node of 0.1.0 or 0.2.0 from a client, and accepts its calls.
- The memory of a connection (25 KiB with TLS, and up to 4 MiB of unread `Batch` requests) is outside the memory budget.
- The shard still counts each call against `max_pending_call_bytes`, besides the client's budget, and builds the reply to a scan.

## Clients

- Client and load take 16.9 µs per payment at 400,000/s (target 7), and 120 to 134 µs with 200 clients. The cause is the cost of a message (`client-cost.md`).
- With TLS, 6 to 12 of the 35 seconds of many-clients.toml have a p99 of 10 ms or more, mostly in its faults. The cause is not measured.
  In runs of 8 s of an earlier build, the cut stalled for over 300 ms in two of six, at most 349.
- One Python process does not keep up with 50,000 payments/s. At 20,000/s, one run of three had a p99 of 71 ms.
- The import of a million records takes 4.2 s, against the 2.5 s published for 0.1.0. Those runs did not alternate.
- A node counts a call's timeout from when it reads the call. Nodes with under a third of the CPU that they need answer calls that
  expired in the socket, and send no `OVERLOADED` in time: with 200 new TLS clients, 63 to 76% of the calls then failed.

## Probes and failure detection

- At 600 machines the solo p50 is 1.95 times the healthy one, and the catch-up p50 1.59 times (target 1.4). The wait is the probe's
  (`separate-machines.md`). The witness stalled once for about 1.5 s there, cause unknown, which took the solo p99 to 161 ms.
- `many-nodes`: the stall is 138 to 380 ms (target 200), the solo p99 3.6 to 29 ms (10), and the catch-up p99 60 to 112 ms (20). The
  storms saturate the one machine (`failover-timing.md`). On etcd with relays the storm takes 2 to 5 s, and the solo p99 is 367 to 482 ms (15).
- 500,000 probes/s have a p99 of 8 to 12 ms (target 3) when senders and relays share 32 cores. 250,000/s have 1.6 ms (`relays.md`).
- Single-copy acknowledgements under load alone, as 0.2.0 had with 16 nodes, did not reproduce, so their cause is unknown.

## Catch-up and background I/O

- The first second of catch-up in `authorizations-rack-cut.toml` has a p99 of 35 to 49 ms, for an unknown reason.
  Otherwise the shared disk's flushes, at a p50 of 0.8 instead of 0.6 ms, add 2 to 4 ms (`catch-up-by-transfers.md`).
- After a cut of 50 s, three seconds had 12 to 15 ms. `authorizations-long-cut.toml`, with two minutes, has not been run.
- A follower's memtable does not limit catch-up by entries. That matters only where no transfer is possible.
- A scan of an index that is not cached still reads about one page per record.

## Slow nodes

- A node with over 20,000 operations/s is found slow only by its flushes, not by its network (`slow-nodes.md`).

## Cost on the commit path

`commit-path.md` has the causes.

- peak.toml saturates at 540,000/s (target 600,000 under 10 ms). In overload its shard takes a fifth more per write than in 0.2.0.
- Populating the heap costs a busy node about 260 MB, and gains only 0.4 ms of p99 (`huge-pages.md`).
- A payment takes about 600 µs of node CPU in slow-node.toml (target 350). The two flushes take 230 of them.

## Cost in storage

- `authorizations.toml` writes 2,174 bytes per payment (target 2,000), of which about 280 pad the WAL's pages. Its p99 is 7.3 ms
  (target 4.5), and 5.0 at the leader. The tail no longer rises with merges, and its cause is not measured. One run.
- With 1,000 replicas on a node, a record is written a third time after some minutes (`background-cost.md`).
- A failover to a rebuilt replica has slow lookups until its key runs are merged (`large-key-index.md`).

## Not built

- Data for years: the archive and its restore, `History`, `from_time`, `twinlog import`, `export --all` and `trim --wait`.
- Teams: named logs, streams over many groups, cursors, the log of administrative actions, `java_package` and `go_package`, and a Node example.
- Fleet: revoking a certificate, the status for a read-only certificate, and the witness's line in the status. The dashboard's queries
  run in Prometheus, but it was never opened in Grafana, and the systemd units were never started.
- Structure: one downloader for snapshots and repairs, one failure detector, one table of timers, no import cycles, one process fixture,
  and the scripted fault tests with production timeouts. The product has more lines than 0.2.0, not fewer.
