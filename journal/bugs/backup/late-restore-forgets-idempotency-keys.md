# A late restore forgot idempotency keys

- **Found by:** A model tester of the ledger after recoveries and restores.
- **Symptom:** The retry of a payment in the snapshot was applied again 12 s after the restore.
- **Cause:** The outage counted as age.
- **Fix:** `Open` logs the outage as a step of the group time. See [group-time.md](../../ledger/group-time.md).
- **Cost:** Retention also keeps restored records longer, by the outage.
- **Tests:** `restored_idempotency_key_keeps_the_rest_of_its_window`.
