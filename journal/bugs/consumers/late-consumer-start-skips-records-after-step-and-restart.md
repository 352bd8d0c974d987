# A late consumer skipped records after a step of the clocks and a restart of its leader

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** A consumer with `last_records` missed 20 of 21 records that were appended after its start.
- **Cause:** Its group answered late, so it started at a time. All clocks had stepped forward meanwhile, and the leader's restart had lost the samples that show a step.
- **Fix:** The time marks keep each step. The status now has two samples for each step forward of the last 24 hours, with the clock before and after it. Clients and formats are unchanged.
- **Cost:** A late consumer that started just after the step, within the error of ages, can start early by the step if its leader has restarted. The fix needs format version 6.
- **Test:** `late_start_is_found_across_a_step_of_the_clocks_and_a_reboot`. [The periods of the group time](../../clients/late-start.md) have since replaced those samples.
