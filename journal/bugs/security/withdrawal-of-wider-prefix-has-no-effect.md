# A withdrawal on a wider prefix had no effect

- **Found by:** A model tester that tried other systems' public bug reports.
- **Symptom:** `withdraw points debit --prefix ''` succeeded, and the grant on `loyalty/` stayed.
- **Cause:** It removed only equal grants, and looked only for wider ones.
- **Fix:** It removes the narrower grants of the operation too, and fails if any other grant allows the operation on one of the keys.
- **Cost:** None.
- **Test:** `withdrawal_covers_narrower_prefixes`
