# Release 0.5.0 misread the data and the backups of 0.6.0

- **Found by:** A model tester of the upgrade, before the release.
- **Symptom:** Its restore dropped credits in transit and exited with 0. Its `backup run` went on after `finalize-upgrade`, offered the lost times of a recovery, and omitted `outbox` rows.
  One run of it also erased the times that 0.6.0 had withdrawn.
- **Cause:** Neither a backup nor `ReadEntries` named a version. 0.5.0 skips a credit that it cannot parse, takes a new flag of a recovery mark for "checked", and writes no extension of the manifest.
- **Fix:** `backup run` raises the backup's version to 2, which 0.5.0 refuses, and names it in each head, which stops a running one. From format version 6, `ReadEntries` needs `max_format_version`.
- **Rejected:** Raising the backup's version only with the cluster's. That leaves the erased extension.
- **Cost:** After a step back, such a backup needs the binary of 0.6.0, and a cluster of 0.6.0 to restore into. So the upgrade steps change that binary last.
- **Tests:** `backup_follows_the_format_version_and_keeps_out_release_0_5`, `old_restore_of_new_backup_loses_credit`, `old_backup_process_offers_lost_times`,
  `old_backup_process_omits_outbox_rows` and `old_backup_run_erases_withdrawn_times`.
