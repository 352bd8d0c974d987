# A late consumer skipped records that slow clocks had stamped

- **Found by:** A model tester of the fix for late consumers.
- **Symptom:** 20 of 21 records were never delivered, if the clocks fell behind before the start and were corrected before the status.
- **Cause:** The client used only the last [sample](late-consumer-start-skips-records-after-clock-step.md) before its start, which preceded both steps.
- **Fix:** It takes the earliest time that this sample or any later one gives.
- **Cost:** None.
- **Test:** `late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks`.
