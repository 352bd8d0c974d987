# A restore to an earlier time accepted a lowered retention

- **Found by** a model tester that followed earlier leads, with `restore_until_accepts_lowered_retention.py`.
- **Symptom.** The restore that should undo a mistaken limit accepted that limit.
- **Cause.** Only the settings of the last file were checked.
- **Fix.** Each round of partition 0 asks a node for the settings after it has read the entries. A change causes a file, and seals that move the latest snapshot past it. The manifest keeps the replaced settings with their end time, and a restore requires the longest limits and all access lists since its snapshot.
- **Cost.** One small call per round, and an optional key in the footer of each file, which 0.5.0 ignores. Files of 0.5.0 have no former settings.
- **Test.** `snapshot_requires_the_longest_retention_since_its_time`.
