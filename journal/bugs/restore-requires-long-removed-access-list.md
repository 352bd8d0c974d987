# A restore requires an access list that was removed long ago (open)

- **Found by:** A model tester of the fixes to backups. No release has the bug.
- **Symptom:** A restore to a time before a backup's first round requires every list that was ever reset.
- **Cause:** The metadata has no time of an edit, so each removed list may have applied at the snapshot. The check stays, because its absence can admit a restricted name.
- **State:** The error names `cluster access reset`, which removes such a list after the restore. Storing the time of each edit was not tried.
- **Test:** `restore_requires_long_removed_access_list`, which is expected to fail.
