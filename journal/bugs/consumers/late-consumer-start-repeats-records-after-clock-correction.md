# A consumer with a late status repeated old records after a correction of the clocks

- **Found by:** Two model testers, one with `late_consumer_start_replays_records_after_clock_step`. No release had the bug.
- **Symptom:** With `last_records = 0`, it delivered every record since the clocks had been ahead.
- **Cause:** Timestamps never decrease, so all those records counted as later than the start.
- **Fix:** The samples of [the skipped records](late-consumer-start-skips-records-after-clock-step.md) bound the start from below.
- **Cost:** The same.
- **Test:** `late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks`.
