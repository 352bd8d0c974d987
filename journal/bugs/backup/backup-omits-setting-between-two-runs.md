# The backup omitted a setting that was changed twice between two rounds

- **Found by** a model that fixed [a related bug](backup-omits-changed-settings.md), with `backup_omits_setting_between_two_runs.py`.
- **Symptom.** A restore accepted a lower retention limit than its snapshot had.
- **Cause.** The cluster kept no history of its settings.
- **Fix.** The metadata keeps the last 16 replaced retention policies, of which the oldest has the longest limits of all earlier ones. A round adds those that it has not seen
  to the former settings. The entry of a removed access list shows in the same way that its name was restricted.
- **Cost.** Format version 6, and up to about 500 bytes of metadata. Such a policy is required for every snapshot before that round. An unseen list is required without its grants,
  and not at all if its entry has been pruned.
- **Tests.** `retention_that_no_round_has_seen_is_required_until_that_round`, `oldest_former_retention_keeps_the_longest_limits`, `access_list_that_no_round_has_seen_is_required_until_its_removal`.
