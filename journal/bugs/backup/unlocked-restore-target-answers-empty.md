# A restore contradicted a final decline of its target

- **Found by** a model tester that reproduced the project's known bugs, with `unlocked_restore_target_answers_empty.py`.
- **Symptom.** A target without `--for-restore` declined a paid transfer with `logged`, and the same request succeeded after the restore.
- **Cause.** The restore looked only for records, and a decline takes no offset.
- **Fix.** The steps `Inspect` and `Begin` fail in a group without records that has an idempotency key or has had a producer. The leader checks that as it logs the lock, so no decline comes between.
- **Cost.** Such a target must be replaced. Until its restore, it still answers as an empty ledger.
- **Test.** `restore_rejects_a_cluster_that_has_declined_a_request`.
