# A missing `backup.json` or `pruned.json` did not fall back to its copy

- **Found by:** A model tester of backups.
- **Symptom:** Every command failed with "there is no backup", or took the pruned files for missing.
- **Cause:** Only a corrupt document was replaced by its copy.
- **Fix:** A missing one is too. `verify` names it, and `run` or `prune` restores it.
- **Cost:** One more request for the catalog of a backup that is not pruned. The rounds of a copier do not look for that copy.
- **Test:** `missing_descriptor_and_prune_marker_are_replaced_by_their_copies`.
