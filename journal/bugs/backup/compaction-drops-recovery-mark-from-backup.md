# Compaction dropped a recovery mark from the backup

- **Found by** a model tester that followed earlier leads, with `compaction_drops_recovery_mark_from_backup.py`.
- **Symptom.** After a forced recovery and a trim, the backup offered the times of the loss.
- **Cause.** Only the mark showed the recovery, and the cursor did not hold it.
- **Fix.** While a group has a holding cursor, compaction ends at the last trimmed record, and a series continues only if nothing after its last index is compacted. See [the decision](../../ledger/exact-snapshots.md). Pages now end before a new generation, so the copier also sees a recovery whose first leader never logged the mark.
- **Cost.** Entries without records after the last trimmed record stay on disk until the next record is trimmed. No format changes.
- **Test.** `trim_after_a_forced_recovery_offers_no_lost_time` and `new_generation_without_a_mark_has_lost_times`.
