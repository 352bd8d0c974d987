# The documented view returns a lost payment after a gap (open)

- **Found by** a model tester of the ledger's fixes, with `view_returns_lost_payment_after_gap.py`.
- **Symptom.** The view listed a payment that a forced recovery had lost. Restores are not affected.
- **Cause.** The view cuts a series at the first index of the next. If the recovered group lacks the backup's cursor and is trimmed, that index is above the lost entries.
- **Options, none implemented.** Omitting the whole older series would hide valid history. The fix is a row with the `loss_logical_time` of the group's recovery mark at the start of a series, which `ReadEntries` would have to report.
- **Test.** The reproduction, as an expected failure.
