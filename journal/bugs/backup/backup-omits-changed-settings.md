# The backup omitted changed settings

- **Found by** a model tester of backup and restore, with `backup_omits_changed_settings.py`.
- **Symptom.** A restore accepted a shorter retention than the old cluster had, and records were deleted.
- **Cause.** A file was stored only if a group had changed, and with the metadata of an earlier refresh.
- **Fix.** Each round of partition 0 asks a node for the settings after it has read the entries. A change causes a file, and seals that move the latest snapshot past it. The manifest keeps the replaced settings with their end time, and a restore requires the longest limits and all access lists since its snapshot.
- **Cost.** One small call per round, and an optional key in the footer of each file, which 0.5.0 ignores. Files of 0.5.0 have no former settings.
- **Test.** `snapshot_requires_the_longest_retention_since_its_time`.
