# Refused debits revealed a balance without a record

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** About 40 appends of two debits, of which the second always failed, gave an exact balance.
- **Cause:** `failed_index` showed that the first debit was covered. So did the code of any later refusal, such as `HOLD_NOT_OPEN`, and for a negative balance the choice between `OVERDRAFT` and `BALANCE_OVERFLOW`.
- **Fix:** With a hidden balance, the leader reports an overdraft only if nothing else refuses the append, and the first node gives all overdrafts one index and message ([design](../../ledger/hidden-balances.md)).
- **Cost:** Such a caller does not learn which of several debits has failed.
- **Still open:** A debit that succeeds shows that it was covered, and leaves a record. No grant that pays can hide that. Before `finalize-upgrade`, only the index is hidden.
- **Tests:** `overdraft_does_not_show_that_a_hidden_balance_covers_an_earlier_debit`, `refusal_with_a_balance_limit_does_not_depend_on_whether_a_debit_is_covered`, and the script `debit_grant_reveals_balance`.
