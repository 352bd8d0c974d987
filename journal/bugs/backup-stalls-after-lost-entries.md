# The backup stalled after lost entries

- **Found by** the developers, in a test of the documented remedy, with `backup_stalls_after_lost_entries.py`.
- **Symptom.** After both copies had lost a block, the backup reported `DATA_DAMAGED`, also after a trim past it.
- **Cause.** A trim of only lost records started no compaction. And no compacted entry was readable while any range was lost, which one idempotency key prolongs by its whole window.
- **Fix.** A trimmed lost range is compacted. A base is readable once no lost record is the latest of its key, and omits the records that lost tombstones delete. The script had not rewritten the key `first`, which is in the corrupt block.
- **Cost.** A restore does not know the lost idempotency keys and expiries of producers, for which the original answers with an error. The alternative was no backup of any group for 7 days. A range with unknown keys still stops the backup.
- **Test.** `base_is_readable_once_a_lost_range_is_trimmed_and_its_keys_are_rewritten`.
