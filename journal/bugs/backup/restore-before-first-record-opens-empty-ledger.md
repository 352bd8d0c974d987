# A restore to a time before the cluster opened an empty ledger

- **Found by** a model tester that followed the manual as a user would, with `restore_before_first_record_opens_empty_ledger.py`.
- **Symptom.** `--until` with last year's number succeeded, and the correct restore needed another cluster.
- **Cause.** The restorable times of an untrimmed series start at 0.
- **Fix.** A restore with `--until` fails if its snapshot has no base and no record. That also works for backups of 0.5.0, whose manifests lack the time of the first record.
- **Cost.** Usually one more read of the first file.
- **Test.** `rejected_restore_leaves_the_cluster_unchanged`.
