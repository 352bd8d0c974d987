# Outside checks of 0.5

A model tester who wrote none of the fixes attacked them on real processes, with development builds on a saturated machine. So nothing
here measures a latency. Most runs used `b8a5bec6`, before tail replicas became the default. Those marked "later" used builds from
`c91cc485` to `ef3d2557`. No fault was aimed at tail replicas, and the final code needs these checks again.

## Bugs found

All are fixed. The tester wrote the last three fixes, and nobody else has checked those.

| Script or test | Symptom | Cause |
|---|---|---|
| `late_mount_after_migration` | After `migrate` from 0.1 or 0.2, a node joined on a bare mount point, acknowledged a payment alone, and then rejected its real disk. | The rule applied only at format version 2, which an empty node no longer adopts. Its three scripts had been changed to start from 0.4.0. |
| `swapped_mounts_hide_data_disk` | With two file systems on one mount point, a node ran on the empty one after their order changed. | Both orders have the same recorded path. |
| Every process test | From `b44e555d` until `c91cc485`, no node opened a peer link. | The request was sent once, and ignored before the address check. |
| `etcd_time_request_is_not_retried` | Timestamps stayed 3 days early after a cut of etcd's peer port for 8 s. | The time was requested once. Now 10 retries follow. |
| `result_limit_blocks_command_on_previous_release` | `append --producer-id` failed at the limit of results during a rolling upgrade. | A node of 0.4.0 names no median. The command then halves the range, which drops more than half of uneven sequences. |
| `test_native_threads_of_gevent_leak_no_socket` | Each native thread of a gevent program leaked 3 sockets. | Its completion queue was never removed. Sequential calls now pay for a socket pair each. |

## Attacked

| Promise | Faults and variations | Result |
|---|---|---|
| A merge restores the lost edits of other items, and lowers no limit | Random lost edits, a rebuild from outdated caches, later edits, and returns in random order | 26 runs ended paired with correct balances, nodes and limits. In 10, groups had moved further; 5 of those were repeated without the controller, and were then exact. 7 more runs had stopped both replicas of a group, and were void. |
| The same, for a store backup from before `finalize-upgrade` | A rebuild, or 8 edits, before the newer nodes return | The balance and the raised limit survived. See the remarks. |
| A key lasts half a window after each answer | 40 keys of payments, declines and mismatches over 7 windows, with trims, kills, wipes, moves and clock steps | 2,099 equal answers. The 8 control keys expired. |
| No repeat counts a copy that is known to be corrupt | Deleted or truncated files of either replica, a slow repair, and restarts of either or both. Each `copies = 2` was compared with the disk. | 3,647 such replies were true. |
| A WAL record without a unique entry costs nothing | One flipped bit in a frame header, record header or body, in a WAL with 2 groups, several terms and a discarded tail. At format 4 only bodies. | 76 of 76 completed runs kept exactly the acknowledged records. |
| An interrupted refill loses nothing | 6 combinations of the gap's offset, the time of the interruption and a restart (later) | 300 of 300 records each |
| A removed replica's tail is archived | Checkpoints after the move, a move of both replicas, a crash at the removal, and a step back to 0.4.0 and forward (later) | Archived and readable each time |
| A hidden disk is rejected | 13 orders of mounts | One bug. All 13 pass after its fix. |
| The history of all calls is correct | Rolling upgrade from 0.4.0 with a step back, random faults, and a loss of a disk or the store, damage, moves or a recovery between the steps. 12 runs and 8 later ones, on the CAS service (8), etcd (11) and MinIO (1). 18 runs without an upgrade, 12 of them with a window of 8 s. | No wrong answer in 1.2 million attempts. One run failed with `not_restored`: `recover` timed out at a witness delay of 1.5 s and changed nothing, and the driver does not repeat it. |
| `migrate` is safe to interrupt | Data of 0.1.0, 0.2.0 and 0.3.0, stopped under load by a kill, a reboot or SIGTERM, on one copy and in a drain. 2,690 kills of the command at rising delays, and kills of the first starts. | 15 of 15 clusters kept every record, key and sampled result, on each rack alone too. 3 of 3 later. |
| Edits leave no chunks, and delete no live ones | 5 concurrent commands with 741 kills, pauses and restarts of the store, on all three stores. The metadata had one chunk. | No lost edit. One chunk remained on etcd and MinIO; the CAS service was not listed. |
| Unsafe etcd is rejected | A member of 3.4.16 outside the endpoints, also paused during `init`; endpoints of two clusters; an upgrade that forgets etcd | Rejected, the paused member once it resumed. The upgrade stops after the first node and names the cause. |
| S3 calls stay at the endpoint | 11 `AWS_` variables at once | No call to the other endpoint |
| Load through a rack cut has no violation | `twinlog demo`, and `authorizations-rack-cut` at 10,000/s on the CAS service and on etcd 3.5.30 (later) | 0 violations |
| An import rejects other hash ranges | Output of `export`, `scan` and `tail`, also of 0.4.0, with a byte order mark and CRLF, into 2 and 8 groups | No key was accepted in a wrong group. |
| A forgotten producer's late retry does not apply | 60 clients with skewed clocks, sparse sequences and replayed requests, with kills, wipes and clock steps, 3 times (later) | No duplicate and no changed result, beside 10,055 rejections by the bound |
| A withdrawn move loses nothing | Under load, the leader loses the witness and is killed or paused within 1.3 s. In most runs a follower is paused too, and then runs alone. (later) | 48 of 48 runs had correct balances and ended paired. With only the leader down, the group always served. |
| A witness outage trims only a filling disk | Enough space; a small follower; a limit that was raised, removed, or removed without the leader's knowledge (later) | No record was trimmed early. The first idempotency key survived each trim. |
| Python iterators have no gap | Thousands of signal exceptions, gevent timeouts and asyncio timeouts in subscriptions and scans; killed greenlets; `fork`; pickling | No gap and no repeat |
| Clients work behind a load balancer | haproxy with dropped or rejected direct connections, in a rack cut, an isolation, a pause and a kill of a rack | No error, wrong balance or gap |

23 of the 25 existing scripts for etcd and S3 were run to their end and passed, the one for the quota included. `etcd_history_growth` and
`etcd_user_cannot_compact` take minutes, and were not.

## Only read

The cancellation of edits at 32 pending chunks, the conflicts of a merge with address changes, and the copies of a
new append behind a gap in the WAL of a running node. Nothing ran with TLS except the existing scripts, and no reboot dropped unflushed blocks.

## Remarks that stay open

- After a rebuild from a cache that predates `finalize-upgrade`, the store has format 4 while `cluster status` shows 5, until that command is
  repeated. Such a store merges by the rules of format 4, so later edits undo a lost move.
- A library client whose clock was behind by more than `producer_idle_timeout` got `PRODUCER_EXPIRED` with an unknown outcome for 56 of 320 new
  appends, while leaders were killed. None was applied. Clients with a right or an advanced clock got no error.
- With both disks full in a witness outage, appends get `UNAVAILABLE` instead of `DISK_FULL`, as in 0.4.0.
- The error for a directory of format 1 also advises `finalize-upgrade` on release 0.4, which does not run at that format.
- Release 0.4.0 cannot import an export of 0.5, because of `group_count`.
- Pickle protocols 0 and 1 fail. Under gevent, a `fork` during a pending call prints a `KeyError` of `threading`.
- A fault file that cut a peer on only one of its two nodes often cut nothing, on 0.4.0 too. The cause is unknown. Scripts that rely on that may test less than they say.

## Changed tests

Every test function and script of 0.4.0 was compared with `f8e9b4c4`. For Rust tests, only those whose numbers, conditions or assertions
differ were read, and not their helpers.

| Change | Verdict |
|---|---|
| Three `late_mount` scripts start from 0.4.0 instead of 0.2.0. | Weaker, and it hid a regression. `late_mount_after_migration` restores the first case, and a unit test has the drained node. |
| The control of `old_client_reorders_refused_append` needed 0.3.0, which CI no longer builds. | It now uses 0.4.0. |
| `delayed_attempt_applies_after_key_expiry`, `removal_deletes_tail_of_shared_epoch` | As strict. On 0.4.0 they fail in 4 of 5 runs and 1 of 1. |
| `unary_retries_collapse_node` | Not weaker, but a poor detector on a busy machine: on 0.4.0 it failed in 1 of 3 runs, and the old script in 0 of 2. Only a script now covers `idle_node_sheds_connection`. |
| `lookup_detects_a_misplaced_page_or_summary` waits for the scrub in one case. | Weaker only in when the corruption is reported, which follows from format 4. It still checks every answer. |
| `forced_recovery_keeps_a_trim_that_the_replica_has_only_been_offered` | As strict: 8 seeds must still meet the precondition. |
| `run_only_copy_with_damage` tolerates a destroyed key. | Accepted: only with `DATA_DAMAGED` and one lost range, as documented. |
| `limit_on_transfers_does_not_slow_a_salvage` wipes the peer, and deletes files until the group is corrupt. | As strict: its limit of 5 s is unchanged. |
| `new_append_has_one_copy_until_a_checkpoint_replaces_a_lost_wal_file` waits 10 s instead of 1 s for two copies. | Accepted: its assertions of one copy are unchanged. |
| Scripted elections and withdrawn moves | They follow changes of the protocol, whose safety rests on the model check. |
| Deleted tests | They needed a running program of 0.1 to 0.3 or a deleted mechanism, or have successors, such as the cluster fixtures. |
