# Bugs that tests found in twinlog-storage

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| A segment was rewritten for ever (seeded test). | Its first append straddled the trim offset, so compaction made no progress, and was planned again. | A pass ends when a step makes no progress, and needs a higher trim offset to start again. | `trim_inside_an_append_ends` |
| `install_snapshot` failed after the event that announced the snapshot (seeded test). | A new offer replaced the download while the event was still queued. | Ending a download withdraws its event. | `replaced_snapshot_is_not_announced` |
| Timeouts took twice as long on an idle node. | A timer that was started after its poll counted from the wake-up that it had asked for. | Such a timer asks for a poll at once. | `state_sync_fails_without_a_replica_or_an_answer` |
| A group stayed on one damaged copy, although the two disks held all data (cluster simulation). | The repair asked for the whole compacted prefix, which a peer that was behind did not have, and could not get before the repair. | A repair reaches only as far as the last dropped tombstone. | `peer_that_is_behind_repairs_the_records_that_it_has` |
| The same, at another seed. | The peer had not learnt that the segment's last entries were committed. | The request names the epoch of its last entry, and the peer serves a matching log from memory. | `peer_repairs_from_entries_that_it_does_not_know_to_be_committed` |
| A queue of key reads never drained (cluster simulation). | A checkpoint voids a key read, which went to the back of a queue longer than the time between checkpoints. | A repeated read goes to the front. | `key_reads_complete_although_checkpoints_outpace_their_queue` |
| A pending read could return records of an archived replica to its successor (review). | The result was not tied to the replica. | A result of another incarnation is read again. | `pending_read_returns_nothing_of_a_replaced_replica` |
| A damaged block on the only copy kept its group on one copy for ever, even after a trim (review). | Compaction skipped a damaged group, and a transfer needs every block. | See [../damaged-only-copy.md](../../storage/damaged-only-copy.md). | `damaged_block_on_the_only_copy_is_dropped_once_it_is_trimmed` |
| A repair could bring back a deleted key (review). | Its range reached past the tombstones that were dropped at its start, but a running rewrite could drop a later one. | Such a repair is discarded, and starts again. | `repair_that_a_dropped_tombstone_overtakes_does_not_revive_its_key` |
| A power loss undid a repair that had been reported seconds before (review). | A repair is durable only in the manifest, which waited for the longer interval of rewrites: 1 s per MiB of its size. | A repair uses the short interval, as a checkpoint does. | `repair_becomes_durable_without_waiting_for_the_rewrite_interval` |
| Groups that had been busy one after another could together reserve far more than the memory budget, for example at a failover (review). | An idle group kept the slot count of its last checkpoint, and reserved all of it for one entry. | The count is valid only until the next checkpoint starts. | `only_the_latest_checkpoint_sizes_the_next_slots` |

Coverage-guided fuzzing found nothing: 3.9 million inputs for the WAL decoder and replay, and 25.9 million for the peer
frame decoder, 5 minutes each, with allocations limited to 64 MB.

One failure was the test's own. For 8 of 300 boot IDs, the trim of `damaged_key_index_is_rebuilt_from_the_log` was alone in
a segment file. The test took that file for an index and damaged it too, so the rebuild rightly failed. It now leaves that
file alone, and passes for 600 boot IDs. A second reader found it as strict as before.

## A WAL without frames counted as another disk

After the loss of the only WAL file since a checkpoint, the last writer is unknown and reported as 0. The history of starts
took that for a different writer, so the disk was `Unverified` instead of `RolledBack`. The test had passed only because a new
directory started at format version 1, which kept no history. It failed once directories started at version 2.
