# An `AsyncClient` iterator skipped a page directly after a timeout around `gather`

- **Found by:** A model tester of the fix for joint timeouts.
- **Symptom:** A subscriber missed 4 to 12 of 21 records.
- **Cause:** The cancelled future that had woken the caller still referred to the task with the page, so that task survived the collection.
- **Fix:** If the last reply is unclaimed, the step yields once before the collection.
- **Cost:** One iteration of the event loop in that case.
- **Test:** `test_step_directly_after_a_timeout_around_gather_repeats_the_discarded_reply`.
