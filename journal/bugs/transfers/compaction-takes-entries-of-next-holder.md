# Compaction took the entries that the next holder needed

Found by model testers of tails, in three forms. Beside a dead node, a trimmed group lost its protection and its credits until it had a new peer:
if its backfill waited in the queue for 2 s, if its leader had restarted, or if a trim fell between `--safe-to-stop` and the holder's restart.

Cause: the [delay of the compaction](../tails/short-cut-beside-dead-node-stops-credits.md) lasted only while a tail in the other rack was complete, which ends just when the entries are needed.

Fix: it follows from the log, for every group. It lasts while the peer is not connected, an epoch since the peer's index names a holder, and the entries are in a tail or would fit into one.
A peer or learner that catches up ends it, because that may have space only for the compacted log. For lack of space it ends only when less is usable than those entries take.

Cost: during an outage, a trim frees no entry that the peer lacks, up to the size of the tail, and the peer then copies those too. Three tests that need a compacted log now cause that by a temporary lack of space.

Tests: `credits_of_a_trimmed_group_flow_through_a_rack_cut_*` and `trim_after_the_approval_to_stop_a_holder_does_not_end_the_protection`.
Scripts: `queued_backfill_loses_entries_to_compaction.py`, `leader_restart_compacts_entries_for_backfill.py` and `trim_after_approval_ends_protection.py`.
