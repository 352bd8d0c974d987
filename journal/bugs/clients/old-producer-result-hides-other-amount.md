# After an upgrade from format version 1, another amount under a used sequence counted as applied

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A client that reused a sequence across the upgrade got the first result for 999 instead of 100.
- **Cause:** Version 1 logs only the resulting balance.
- **Fix:** The leader reads back up to 1,024 records to the key's previous balance, and compares the difference. [A repeat that cannot be compared](../upgrade/trimmed-old-result-hides-other-amount.md) has an unknown outcome.
- **Test:** `other_amount_under_a_sequence_of_the_first_release_is_refused`.
