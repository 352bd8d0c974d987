# Compaction dropped a cursor commit and a rejection from the backup

- **Found by** a model tester of backup and restore, with `compaction_drops_cursor_and_rejection_from_backup.py`.
- **Symptom.** After a trim of a whole group, the latest snapshot lacked both, and the repeat of a declined debit was applied.
- **Cause.** The backup's cursor held only records, and the copier compared only offsets.
- **Fix.** While a group has a holding cursor, compaction ends at the last trimmed record, and a series continues only if nothing after its last index is compacted. See [the decision](../../ledger/exact-snapshots.md).
- **Cost.** Entries without records after the last trimmed record stay on disk until the next record is trimmed. No format changes.
- **Test.** `holding_cursor_keeps_the_entries_after_the_last_trimmed_record`.
