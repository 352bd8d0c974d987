# Open problems

Every known fault, failing seed and missed target, with its figure. This is the state during **pass 2** of the four passes on correctness.

## Open bugs with a script

Each is in `testing/reproductions/expected-failures.txt` and in the README. Unless a file `bug-NAME.md` says otherwise, no fix was tried.

| Harm | Scripts |
|---|---|
| Loss between two node records, or after a restore | `recent_snapshot_loses_write`, `clone_takes_over_without_write`, `replaced_machine_serves_stale_reads`, `reverted_solo_disk_wins_vote`, `restored_store_elects_fenced_replica`, `cas_service_serves_after_rollback`, `relay_probes_other_store`, `cached_generation_stops_only_pair` |
| Loss by corruption | `corrupt_last_frame_loses_write`, `wal_damage_discards_later_records`, `flipped_bit_in_snapshot_offer`, `etcd_corrupt_request`, `recover_keeps_damaged_leader`, `orphans_deleted_after_move` |
| Wrong answer | `misplaced_small_key_run`, `recovery_applies_declined_payment`, `import_takes_other_writers_record`, `import_ignores_temp_progress_of_0_3`, `rebooted_solo_leader_stamps_wrong_time`, `old_command_expires_idempotency_key`, `old_producer_result_hides_other_amount` |
| Outage in storage | `old_lost_range_keeps_orphans` (3 of 8 runs), `one_index_page_loses_all_older_keys`, `damaged_replicas_never_combine`, `lost_producer_expiry_blocks_scans`, `uncommitted_tail_blocks_trim` (2 of 30 runs), `cut_wal_blocks_start_on_full_disk`, `failed_start_makes_right_disk_old`, `slow_link_restarts_transfer` |
| Other outage | `crash_during_move`, `leader_client_port_blocked`, `flipped_bit_in_handshake`, `late_mount_after_store_rebuild`, `late_mount_of_drained_node`, `former_machine_with_empty_store`, `rebuild_store_after_address_change`, `rebuild_overwrites_unreachable_original`, `unary_retries_collapse_node`, `subscriptions_discard_every_reply` |
| Smaller | `idle_client_fails_after_restart`, `idle_client_fails_in_failover`, `held_append_gets_generation_mismatch`, `forwarding_refused_without_common_name`, `controller_ignores_move_limit`, `transfer_restarts_after_trim`, `export_of_largest_append_is_refused`, `export_split_at_trim_point`, `many_groups` (once, a payment also failed for 30 s), `slow_node_alert_ends_early`, `isolated_solo_leader_stays_ready`, `restarted_isolated_node_holds_calls`, `idle_groups_stay_leaderless` |

Fixes of pass 1 caused six of them: `old_lost_range_keeps_orphans`, `cached_generation_stops_only_pair`, `cut_wal_blocks_start_on_full_disk`,
`import_ignores_temp_progress_of_0_3`, `held_append_gets_generation_mismatch` and `export_split_at_trim_point`.

**Format version 4** is not started. It would hold checksums for the hello, transfer messages and WAL sectors, the size of each WAL file,
page checksums that cover the position, random generations, move limits and directory records in the metadata, and a kind of loss for
producer expiries. An expiry with the producer's last sequence would give idle clients and imports a definite outcome.

## Partly fixed bugs

Their scripts pass, and **no test shows these remainders yet**.

- `rebuild_store_accepts_restored_site` remains on S3. `generation_repeats` remains if no surviving node answered the first recovery.
  `attested_node_keeps_acknowledging` remains for a node that is cut off from the store too.
- `outdated_retention_deletes_records` remains for a leader that reaches neither the store nor a peer, which the command names.
  `rebuild_store_reverts_metadata` remains for edits other than higher retention limits. A kept node of 0.3.0 ignores the guards of a recovery.
- `former_data_dir_loses_writes` and `former_address_elects_fenced_peer` remain if the store is silent for 3 s and the peer has read no later fence.
- `shortened_wal_loses_write` remains for a cut at a page boundary beyond 256 KiB, and `misplaced_index_page` for a stale page with the same last key.
- `status_hides_followers_loss` has a guard of 6 s in memory. `restart_forgets_damage` remains for a crash during one manifest write.
- `minio_deleted_register_admits_stale_fence` remains if its key in `chains/` is deleted too. The metadata head has no such key.
- The fix of `cas_waits_for_uncommitted_entry` lowers a bound without `--trust-directory`. That widens `cas_service_serves_after_rollback`
  slightly, and no model covers it.
- Only one CA per cluster keeps a generated client from a reused address. Without TLS, a removed node of 0.1.0 can still drop the headers of a producer's append.
- `import_applies_partial_transfer` remains for exports of 0.3.0, and `signal_drops_subscription_reply` for 6 of 4,200 signals.
- `reconnects_prevent_failover` remains for connections that last over 200 ms, and `blocked_log_pipe` for a file on a stalled disk.

## Bugs without a script

From `refused-work.md`, not ported:

- `slow_etcd_causes_reconnect_storm` at 600 nodes. Its fix there loosened a test. `refill_rejects_peer_with_lost_rows` needs a new peer message.
- `losing_candidate_deposes_leader` (a stall of 45 ms), `follower_adds_delay_after_ping_timeout`, `first_relay_keeps_all_nodes`, and
  `segment_record_count_underflow` (a panic on invalid data with a valid checksum).
- `recovery_request_lost_in_restart`: the command must be run again.
- Unfixed there too: `wal_writes_exhaust_reserve`, `full_follower_refuses_snapshot`.
- False alarms of the test tools: `twinlog-audit remote --exclusive` on existing keys, and in the simulator a mismatch after a forced recovery
  and a restored image that exceeds its disk.

At `9e339d3`, 3 of 48,000 simulation seeds are not paired after 30 s, and none breaks safety: 5002260 (a full follower with an uncommitted tail
refuses its snapshot), 5006210 (a damaged group stays `catching_up`) and 6032707 (a move has not finished). None is traced or has a scripted test.
Seed 14029 failed liveness before `0f55b85`, with a full follower's uncommitted tail. It passes now without a fix.
`unconfirmed_results_stay_within...` and `transfer_that_outlasts_compactions_completes` failed under drafts that shifted their random draws, cause unknown.

## Leads

Read or seen once, and not reproduced. The first three could lose data.

- The preview of `--retention-size` sees only the leader's segments. After a lost metadata edit, a later one could restore a lower limit. A node
  whose first poll of the store fails could trim by old limits.
- A sender answers a transient read error with `ChunkUnavailable`, which counts toward a salvage. `remove-node` after a reversed move is untested.
- A step back to 0.3.0 can overstate two copies until the peer answers. `GENERATION_MISMATCH` needs no proof of leadership. A resumed import
  does not check `--min-copies` for earlier batches.
- A changed etcd password causes a storm of logins. On MinIO, one failed read fails a whole batch of fences.
- With flushes of 1.2 s on all nodes, `drain-node` did not finish. A full or damaged leader does not hand over during a move.
- A restart forgets `follows_trim`, so a full disk may never start its compaction. One full node made 420,000 WAL flushes. An unwritable reserve file may block checkpoints.
- `get_offset_range` races with trims. 1,000 concurrent scans make their client shed payments. `--producer-id` should stop at 16,384 sequences.
  An asyncio subscription fails in a second event loop.
- The retry loop follows a cycle of two hints without a bound. A failing controller with a blocked log may never exit. Slow DNS makes a
  first attempt use an old address. Cached S3 replies made 5 of 48 edits fail as "another witness store".
- An attested node that the metadata does not list skips the check of its record. `restart-waves` and `top` may accept endpoints of another
  cluster. `TWINLOG_WITNESS_*` overrides `--node-config`.
- A superseded paired leader with a full disk may never stop. `recover` does not repeat its check of the store after the kept node restarts.
- Repeated `replace-node` runs left 20 and 4 replicas on the nodes of a rack. A TLS reload does not check `serverAuth`.

## Gaps in the checks of pass 1

- Testers only read, or did not see, about 40 smaller fixes: among them those for retention in a lost range, reflection, the relay's role,
  the old store identity, DNS, single sectors, the scrub and the thread limit, and the last fixes of their own finds.
- Most reproductions of fixed bugs ran fewer than 20 times. The exhaustive model scenarios ran before the last protocol changes, and the short ones after them.
- The rule that stops a leader below the recorded generation is not model-checked. Some later tests of the `cluster` commands were not seen to
  fail without their fix. The control of `unary_retries_collapse_node` failed on a busy machine.
- A checker of clients' histories must accept `copies = 1` from a leader that reaches its peer and not the witness (`two-copy-reports.md`).
- `covered-by-tests.txt` is derived from the journal. No second reader has checked it, or that `many_groups` counts a failed payment as its bug.
- Random seeds inject no read errors, and the simulator accepts any reported loss.
- Looser tests: the simulator's isolation check accepts `copies = 1` from a pair, a lookup may take 2.5 reads instead of 2, the damage tests
  no longer meet fences, and no test covers the command's own resumption on S3, a superseded leader under a new store identity, or a move's wait of 3 s for the register.

## Speed targets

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

## Damage, disk space and pairing

- A replica with unknown lost keys is not refilled from a peer that has losses too, or is behind its dropped tombstones.
  Both copies are kept, and the group waits for the operator (`damaged-only-copy.md`). In the seeded storage test, which damages
  both copies, that happened in 14 of 470 seeds.
- An offer has no size, and a refused one is repeated only every 4 s. With a load that keeps the disk nearly full,
  `retention_frees_two_disks_that_filled_in_turn` needs over 30 s in 1 of 100 seeds.
- The controller does not remember a refused move. If a copy takes over a quarter more space than its source, it moves the group
  back and forth between two nodes that are that close to full. That was seen only with segments of a few KiB (`full-disks.md`).

## Clocks

- A solo leader that reboots has no second clock. Its timestamps can be up to 2 hours ahead if its clock is, and are early by
  the downtime if that exceeds 1 to 2 hours, until the other rack returns. No age is affected.

## Formats and upgrades

- Before `finalize-upgrade`, a `cluster` command of 0.1.0 can still drop the idempotency window from the store. A node of 0.3
  restores it at once, but a node of 0.2.0 has the default window until its next poll (`format-versions.md`).

## The front end of a node

- On an overloaded machine, 1,000 new subscribers delay an append of another group by 117 to 649 ms (`independent-check.md`).
- Unary clients without a limit on their calls in progress take a node's successes to 0 from about 1.5 times its CPU capacity
  (target: 80% at twice), and can start that collapse just below the capacity. Discarding their retries takes the whole
  thread. With 128 calls per client, successes stay at the capacity up to four times the load (`front-end.md`).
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
- Two simulator tests pass with their own seeds only: `link_with_jitter_gets_longer_timeouts_until_it_is_stable_again` fails with 5 of 16
  seeds, and `paused_node_stalls_writes_for_less_than_200_ms` with some.
- Single-copy acknowledgements under load alone, as 0.2.0 had with 16 nodes, did not reproduce, so their cause is unknown.
- One lost packet on a nearly idle link is a silence of TCP's 200 ms, which causes a suspicion.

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
