# A backfill kept a snapshot too large for a peer with little space

- **Found by:** Simulator seed 705699.
- **Symptom:** After a trim the leader never compacted its log, so the peer refused every snapshot and the group stayed solo.
- **Cause:** A failed transfer releases the hold on compaction. Until the peer answers the resynchronization it has no progress, so the leader
  started a backfill of its tail. That read renewed the hold for 30 s, and the result of the compaction was discarded.
- **Fix:** No backfill starts while a compaction is due in the pause after a failed transfer. That rule already existed for transfers to a second follower.
- **Test:** `backfill_does_not_block_the_compaction_of_a_refused_snapshot`.
