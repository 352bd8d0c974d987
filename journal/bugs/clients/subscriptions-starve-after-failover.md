# A consumer of 8,000 groups on one node got records seconds late

- **Found by:** a model tester of pass 2.
- **Symptom:** 51 of 200 records were over 0.5 s late.
- **Cause:** The fix of `waiting_reads_exceed_budget` refused a read that would not have waited.
- **Fix:** Beyond the budget a read returns its records, and is refused only if there are none. Those subscriptions then poll,
  with a back-off of up to 256 ms.
- **Test:** `read_beyond_the_budget_for_waiting_reads_returns_its_records`.
