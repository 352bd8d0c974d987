# A restored hold declines the repeat of a payment (open)

- **Found by** a model tester of the fixes of time, with `restored_hold_declines_repeated_payment.py`.
- **Symptom.** A hold expired after the snapshot, and a payment spent its amount. The repeat after the restore got a final `OVERDRAFT`.
- **Cause.** A restored hold [keeps its remaining time](restore-declines-repeat-of-acknowledged-capture.md), and its expiry is no call that an application repeats.
- **Options, none implemented.** With the original deadlines, every acknowledged capture is lost once the outage exceeds its hold's timeout, which is more common. Refusing overdrafts as retryable would stop all declines of the group for the longest timeout. The fix is to let a debit that would overdraw expire its account's overdue restored holds, which needs an index of holds by account.
- **Until then.** The procedure has the application void such a hold in its order, as the script's control does.
- **Test.** The reproduction, as an expected failure.
