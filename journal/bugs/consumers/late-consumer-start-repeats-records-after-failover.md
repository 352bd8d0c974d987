# A late consumer repeated old records after a clock correction and a failover

- **Found by:** A model tester of the fix for late consumers.
- **Symptom:** With `last_records = 0`, it got records from 20 s before its start. Nothing was skipped.
- **Cause:** The timestamps were in the future, and the new leader had lagged or restarted, so its [samples](late-consumer-start-skips-records-after-clock-step.md) were too low or missing.
- **Fix:** The time marks are replicated, and already bound the age of entries for retention. While the timestamps are in the future, a leader logs a mark at each maintenance
  that follows another entry, and the status has `age_bounds`. The client searches from the first timestamp that may be younger than its start. No stored format changes.
- **Cost:** One mark per busy group every 5 s in that state. The bound is conservative, so the start can still be early by a maintenance interval, the error of ages and a quarter of the delay.
  An exact start would need the real time in each append, whose timestamp cannot decrease.
- **Test:** `successor_dates_the_records_whose_timestamps_are_in_the_future` and `late_status_searches_after_the_future_timestamps_that_precede_the_start`.
- **Changed test:** `reboot_of_a_solo_leader_whose_timestamps_are_in_the_future_expires_no_hold` ignored the 15 s that its appends take, and so required a hold of 30 s to last 45 to 50 s.
  With the further marks, a reboot loses less time, and the hold expires after 33.3 s. The test now requires 30 to 35 s of true time.
