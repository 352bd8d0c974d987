# A rejected credit within one group reused a lost ID

- **Found by:** A model tester of the clients.
- **Symptom:** After a forced recovery, the refund of an ID from an earlier list paid another payer's credit.
- **Cause:** [The earlier fix](refund-of-reused-id-pays-nothing.md) added the generation only for a credit from another group.
- **Fix:** The exception is removed. The rejected remainder of a hold has the generation of its own group.
- **Cost:** Such IDs are longer.
- **Test:** `credits_and_remainders_that_a_recovered_group_rejects_have_its_generation_in_their_ids`.
