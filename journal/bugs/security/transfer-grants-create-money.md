# Transfer grants created money

- **Found by:** A model tester of access lists and limits.
- **Symptom:** A name with only `transfer-out` and `transfer-in` paid 10^15 from an account that had 100, with a negative `payer.minimum`.
- **Cause:** `check_transfer` examined only a positive minimum.
- **Fix:** A negative minimum needs `debit` on the payer, which already allows an overdraft. An explicit `group` stays allowed: with a minimum of 0, a key of another group has nothing to pay.
- **Cost:** A restricted name that pays from an external account needs a further grant.
- **Test:** `each_request_needs_exactly_its_grants`
