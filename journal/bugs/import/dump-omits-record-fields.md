# `dump --records` omitted most fields of a record

- **Found by:** A model tester of pass 2.
- **Symptom:** A payment that a recovery had lost looked like a put of its balance.
- **Cause:** The output predated headers, amounts, timestamps, writers and `expires`.
- **Fix:** It has them.
- **Tests:** The script of this name.
