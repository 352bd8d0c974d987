# Credits up to the overflow revealed a balance and blocked its account

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** 63 appends raised a balance to 2^63 - 1. Their sum gave the earlier balance, and the owner's next credit failed. The states of a transfer's credits allowed the same.
- **Cause:** The limit of a balance was known and exact.
- **Fix:** Each attempt that changes a hidden balance has a random limit between 2^61 and 2^62, which a credit carries to its destination ([design](../../ledger/hidden-balances.md)).
- **Cost:** Such a credit takes 10 more bytes in format version 6. A restricted name cannot raise a hidden balance beyond the limit.
- **Still open:** There is no such limit before `finalize-upgrade`, or in the replay of a repair.
- **Tests:** `change_of_a_hidden_balance_gets_a_new_limit_in_each_attempt`, `balance_limit_refuses_an_add_and_rejects_a_credit_in_any_group`, and the script `credit_grant_reveals_balance`.
