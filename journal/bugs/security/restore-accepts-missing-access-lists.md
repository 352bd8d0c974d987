# A restore accepted missing access lists

- **Found by** a model tester of backup and restore, with `restore_accepts_missing_access_lists.py`.
- **Symptom.** Restricted names had all rights of their role in the restored cluster.
- **Cause.** A list that was reset in the new cluster counted as present, and a list that was granted after the last write was not backed up.
- **Fix.** A reset list counts as missing. Each round of partition 0 asks a node for the settings after it has read the entries. A change causes a file, and seals that move the latest snapshot past it. The manifest keeps the replaced settings with their end time, and a restore requires the longest limits and all access lists since its snapshot.
- **Cost.** One small call per round, and an optional key in the footer of each file, which 0.5.0 ignores. Files of 0.5.0 have no former settings.
- **Test.** `missing_access_list_is_rejected_with_its_commands`.
