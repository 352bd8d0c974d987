# A failed `recover --json` omitted the groups that it had recovered

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The exit status was 1 and the output empty, although a group had been recovered.
- **Cause:** Every error before the repair returned before the output.
- **Fix:** Each step adds to one report, which is printed after an error too if anything was completed. After a failed step, the report keeps the plans whose groups have their leader.
- **Cost:** None.
- **Test:** `failed_recover_lists_its_completed_takeovers`.
