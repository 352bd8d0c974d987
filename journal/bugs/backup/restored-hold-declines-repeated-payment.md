# A restored hold declined the repeat of a payment

- **Found by** a model tester of the fixes of time, with `restored_hold_declines_repeated_payment.py`. No release had the bug.
- **Symptom.** A hold expired after the snapshot, and a payment spent its amount. The repeat after the restore got a final `OVERDRAFT`.
- **Cause.** A restored hold [keeps its remaining time](restore-declines-repeat-of-acknowledged-capture.md), and its expiry is no call that an application repeats.
- **Fix.** A debit that fits only with such holds expires the earliest of them, and so does a new hold with the ID of one. See [overdue-holds.md](../../ledger/overdue-holds.md).
- **Cost.** One retry for such a request. After a restore, declines wait until the group has logged the new deadlines. The state has about 40 bytes and the ID for each overdue hold.
- **Tests.** `repeated_payment_expires_only_the_earliest_overdue_holds_that_it_needs`, `successor_expires_more_overdue_holds_than_fit_into_one_entry`.
