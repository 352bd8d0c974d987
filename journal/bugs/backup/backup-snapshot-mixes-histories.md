# A snapshot mixed a lost history with later records

- **Found by** a model tester that reproduced the known bugs, with `backup_snapshot_mixes_histories.py`.
- **Symptom.** A group was sealed 60 s ahead, backed up, and recovered with a loss. A later snapshot had the lost record, and another group's record from after the recovery.
- **Cause.** The lost series stayed valid up to its last logical time, which the new generation used again.
- **Fix.** The times from the new generation's first entry, or from the recovery's Unix time, to the end of the lost series count as lost.
- **Cost.** Such times were offered before the recovery, and are withdrawn by the first round that reaches the recovered group.
- **Test.** `lost_series_that_was_sealed_ahead_ends_at_the_recovery`.
