# A compacted trim moved into earlier snapshots

- **Found by** a model tester of backup and restore, with `compacted_trim_moves_into_earlier_snapshots.py`.
- **Symptom.** A restore to a time before a trim of a whole group lacked the trimmed records.
- **Cause.** Compaction dropped the trim and its seal before the backup had them. The copier wrote the trim again, with the time of the last copied entry.
- **Fix.** While a group has a holding cursor, compaction ends at the last trimmed record, and a series continues only if nothing after its last index is compacted. See [the decision](../../ledger/exact-snapshots.md). The copier invents no entry.
- **Cost.** Entries without records after the last trimmed record stay on disk until the next record is trimmed. No format changes.
- **Test.** `trim_to_the_cursor_of_the_backup_drops_no_entry_that_it_lacks`.
