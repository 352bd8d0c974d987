# A node record for each batch on one copy

## Problem

In 0.3.0 a solo leader acknowledged after a probe, which leaves no trace in the store, and read without any call. Four scripts showed
lost writes or stale reads: a snapshot or a clone from between two records, a replaced machine, and a relay for another store. While an
acknowledgement writes nothing, a power loss at the snapshot and a restore of that snapshot leave the same disk and the same store.

## Design

A solo entry commits after the store has confirmed a stamp that follows it in the WAL. A solo read waits for a later call on the record.
No stored or sent format changes, so a node is protected from its first start, beside nodes of any release.

| Question | Option | Verdict |
|---|---|---|
| What waits | The reply, as for a probe | Not built. Reads, subscriptions and a returning peer would see an entry that a restore can still undo. |
| | The commit | Chosen. One condition covers them all. An isolated leader then collects uncommitted entries, so it stops logging after 1 s. |
| Reads | A lease of two periods | Not built. It would make promise 3 depend on clocks. |
| | A call that was sent after the read | Chosen. A write in progress serves as that call, and an idle node only reads. |
| Load on the store | Pipelined writes | Not built. Each CAS needs the previous version, and one call in flight makes a slow store get fewer calls. |
| Timeout | The 500 ms of periodic calls | A lost reply would stall all groups of the node, and a slower store would get extra calls. It is now 50 ms plus two round trips. |
| A rejoined pair that still reports one copy | Wait for the record too | Not built. One pause of a follower or flap of the link in a witness outage would stop all writes. The node writes a record at once, without waiting. |

Removed: the wait for a probe, the shorter period on one copy, the rule for probes after a pause, and the two periods for which a relay
counted. Relays now carry only the probes of the failure detector.

The first version accepted any reply that showed the stamp. In simulator seed 319 the isolation check then failed, and it passed once
the reply also had to answer a call that was sent after the entry.

## What remains

A pair that has rejoined without the witness acknowledges with `copies = 1`. Execution A: the survivor loses power before the rejoin, and
reboots. Execution B: it rejoins and acknowledges without the store, and is then restored to that earlier disk. With the peer silent, it
sees the same disk and store in both, and must resume in A. Only refusing the pair's writes would close this.

No record covers a vote either. In walk 48821 of the model, a survivor voted for its returned peer, was restored to a copy from just before,
and won the same term at the witness. Nothing had committed in between. The model still excludes that restore, and no script shows it.

## Cost

A group on one copy serves neither reads nor writes while the store is unreachable or lost, and no writes while it refuses writes.
An etcd at its quota refuses the reads too. Each write leaves a revision in etcd, and a version in a versioned bucket.

`scripts/run-with-store STORE twinlog bench --duration-s 17`, with 4,000 groups and a cut of 10 s: `rack-cut.toml` has 8 nodes at 150,000 writes/s,
and `many-nodes.toml` 600 at 5,000. `3e563aa` and `0902e46` alternated, three runs each, with all processes on one 32-core machine. In ms.
A `*` marks a run with over 5% of CPU steal. No run that finished had a violation.

| Nodes, store | Solo p50 before | After | Solo p99 before | After | Stall before | After |
|---|---|---|---|---|---|---|
| 8, CAS | 3.8, 3.8, 5.4* | 10.3, 10.6, 12.6 | 6.5, 5.7, 11.3* | 15.6, 16.7, 20.6 | 130, 151, 86* | 165, 139, 92 |
| 8, etcd | 5.8, 6.1, 8.5* | 11.6, 22.4*, 18.1* | 11.1, 12.8, 24.1* | 21.9, 41.8*, 34.0* | 240, 238, 609* | 261, 326*, 298* |
| 8, MinIO | 5.0, 5.0, 5.0* | 317, none*, 653 | 24.7, 8.0, 8.4* | 1,514, none*, 5,000 | Over 5,000 | Over 5,000 |
| 600, CAS | 3.2, 3.2, 3.3 | 6.5, 12.1*, 7.0 | 29.0, 52.5, 4.7 | 14.2, 39.3*, 15.9 | 179, 140, 346 | 331, 906*, 387 |
| 600, etcd | 46, 46, 48* | 56, 122*, 57 | 124, 124, 126* | 137, 778*, 137 | 1,981, 1,588, 4,336* | 2,531, 5,038*, 2,180 |
| 600, MinIO | None | None | None | None | Over 5,000 | Over 5,000 |

"None" means that the failover lasted for the whole cut. Calls failed only in these runs:

| Nodes, store | Failed calls before | After |
|---|---|---|
| 8, MinIO | 70,384, 94,521, 106,366* | 375,614, 780,494*, 495,731 |
| 600, MinIO | 27,908, 20,436, 23,240 | 28,627, not finished within 80 s, 32,170 |
| 600, etcd | 0, 0, 0* | 0, 1,936*, 0 |

So the p99 on one copy now misses the target of 10 ms on every store. The healthy phase is unchanged in the runs without steal.
The figures precede the [fix for the writes in flight](../bugs/rollback/fence-commits-without-record.md).

Since pass 3, the faults `witness_delay` and `witness_limit` of the CAS service apply to calls on records too. One run of each workload then had no violation:

| `rack-cut-NAME-witness.toml` | `slow` | `limited` | `late` | `saturated` |
|---|---|---|---|---|
| Stall | 1.5 s | 8.2 s | 13.1 s | Over 20 s, with 91 failed calls |

MinIO looked like a storm that does not settle, so the 8 nodes ran again on the final code with a cut of 25 s, three times each:

| | Before | After |
|---|---|---|
| Seconds until the p99 of a second is below 200 ms | 9, 9, 9 | 13, 13, 13 |
| Typical p99 afterwards | 8 ms | 37 ms |
| Solo p50 | 5.2, 5.3, 5.1 ms | 25.7, 24.7, 27.2 ms |
| p99 in the catch-up, with its register writes | 22, 18, 19 ms | 1,168, 634, 539 ms |
| Failed calls, of 4.6 million | 160,805, 186,628, 212,398 | 666,168, 882,180, 817,626 |

It settles, so the fix stays. Pass 3 has [traced and fixed](../bugs/witness/minio-rack-cut-settles-late.md) most of the difference.

## Each guard removed alone (pass 3)

| Removed | A test that fails |
|---|---|
| The record before a solo commit | `solo_leader_without_the_witness_acknowledges_neither_a_write_nor_a_repeat`, `record_shows_every_backup_that_lacks_a_write_on_one_copy` |
| The record before a solo read | `survivor_serves_nothing_while_no_call_on_its_record_is_answered` |
| The check of the identity's version | `solo_leader_answers_nothing_after_a_forced_recovery_without_it` |
| The wait for the store at a start | `old_disk_with_its_own_restart_marker_waits_through_a_witness_outage` |
| The bound on unconfirmed entries | `survivor_serves_nothing_while_no_call_on_its_record_is_answered` |
| `require_claim` | None of the shard's tests, and none of the quick ones in the simulator's `records.rs` |
