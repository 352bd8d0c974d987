# `transfer` printed a wrong ID for a rejected credit

- **Found by:** A model tester of the clients. No release had the bug.
- **Symptom:** After a recovery of the source, `credits refund` did not find the printed ID, and said that it might be refunded already.
- **Cause:** The command built the ID without the generation. The header of a repeated reply has a later generation than the debit, so no reply tells the suffix.
- **Fix:** The command looks the hold up, and prints no ID unless exactly one matches.
- **Cost:** One scan for each rejected credit.
- **Test:** `credits_and_remainders_that_a_recovered_group_rejects_have_its_generation_in_their_ids`.
