# `verify` accepted snapshots that a restore rejects

- **Found by** a model that read the code.
- **Symptom.** `verify` did not say that a snapshot needs `--allow-lost-keys`. It also passed a base with over 48 MiB of state, which a checkpoint in the middle of a restore can have.
- **Cause.** Only the restore checked both.
- **Fix.** `verify` names the groups with lost keys. The check of a base has the restore's limit, so the copier waits for a later checkpoint, and a restore selects an earlier base.
- **Cost.** None.
- **Tests.** `backup_continues_after_a_trim_past_lost_records_and_reports_their_keys`, `base_whose_state_is_too_large_for_a_restore_fails_its_check`.
