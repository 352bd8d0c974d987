# The backup of a restored group lost its state

- **Found by** a model tester of backup and restore, with `backup_of_restored_group_loses_its_state.py`.
- **Symptom.** After a second restore, a producer's retry was paid twice.
- **Cause.** Compaction dropped parts of the base state between two pages, and the series continued.
- **Fix.** While a group has a holding cursor, compaction ends at the last trimmed record, and a series continues only if nothing after its last index is compacted. See [the decision](../../ledger/exact-snapshots.md). `Complete` also rejects an unfinished base state, which a backup of 0.5.0 can have.
- **Cost.** Entries without records after the last trimmed record stay on disk until the next record is trimmed. No format changes.
- **Test.** `entries_that_are_compacted_without_a_cursor_leave_a_gap`.
