# The backup stalled after lost entries

- **Found by** the developers, with `backup_stalls_after_lost_entries.py`.
- **Symptom.** After both copies had lost a block, the backup reported `DATA_DAMAGED`, also after a trim past it. No later snapshot of any group was complete.
- **Cause.** A trim of only lost records started no compaction. And no compacted entry was readable while any range was lost, which lasts for the idempotency window, or for ever if its keys are unknown.
- **Fix.** A trimmed lost range is compacted. The base that a new series needs is then read beside it, without the records that lost ones are known to replace. The manifest marks that base, and a restore refuses it without `--allow-lost-keys`. A new base follows once the range is repaired or forgotten.
- **Tried first.** Reading the base only once every lost key was written again. That dropped the lost idempotency keys silently, which is the likely cause of a failed seed of the simulator, and the script's group never got there: its scan failed for good, probably because the script also corrupts a key run.
- **Cost.** Two fields of `ReadEntries`. The restored group cannot report the lost keys as damaged.
- **Test.** `backup_continues_after_a_trim_past_lost_records_and_reports_their_keys`, `base_is_readable_once_a_lost_range_is_trimmed` and `group_with_lost_keys_is_rejected`. The script now also rewrites the key `first`, and passes the flag after it has seen the refusal.
