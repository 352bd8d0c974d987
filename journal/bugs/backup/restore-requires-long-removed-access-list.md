# A restore required an access list that was removed long ago

- **Found by:** A model tester of the fixes to backups. No release has the bug.
- **Symptom:** A restore to a time before a backup's first round required every list that was ever reset.
- **Cause:** The metadata had no time of an edit, so each removed list may have applied at the snapshot. The check stays, because its absence can admit a restricted name.
- **Fix:** From format version 6, a removed list has the nodes' confirmed time of its removal, and only earlier snapshots require it. The operator's clock does not count.
- **What remains:** A list that was removed before `finalize-upgrade`, or while no node had a confirmed clock, is required until `access reset` is repeated.
- **Cost:** 7 bytes for each removed list in the metadata.
- **Tests:** `access_list_that_precedes_the_first_round_is_required_until_its_removal`, `removal_has_its_time_from_format_version_6`, and `restore_requires_long_removed_access_list`.
