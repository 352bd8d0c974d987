# A delayed checkpoint kept entries as unapplied

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** No trim ended `DISK_FULL`.
- **Cause:** It retried with its first capture, whose unapplied entries need space in the manifest even after they are applied
  and trimmed.
- **Fix:** A retry captures such replicas again.
- **Tests:** `trim_frees_records_that_were_unapplied_when_the_checkpoint_started`.
