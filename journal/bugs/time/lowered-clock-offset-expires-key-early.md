# A lowered `max_clock_offset` expired idempotency keys early

- **Found by:** A model tester that reproduced the project's known bugs.
- **Symptom:** A retry paid twice 18 s into a window of 600 s.
- **Cause:** The margin of all ages came from the current setting, also for timestamps that a higher one had confirmed.
- **Fix:** Each mark has the margin of its leader. A lower one moves the earlier marks by the difference. See [group-time.md](../../ledger/group-time.md).
- **Cost:** Format version 6. Marks from before it have no margin.
- **Tests:** `timestamps_keep_the_error_of_the_setting_that_confirmed_them`.
