# A consumer with a late status skipped records after a step of the clocks

- **Found by:** A model tester of the clients.
- **Symptom:** With `last_records`, 20 of 21 new records were never delivered, after a failed first status and a forward step of both racks' clocks.
- **Cause:** The client subtracted a monotonic delay from the leader's time, and searched timestamps from before the step.
- **Fix:** Each replica keeps up to 32 samples of its end offset, its Unix time and its monotonic time. Around a step, the status has them. The client searches by the earlier of the two
  times, and never starts below the last sample before its start. Samples alone were rejected: a restart loses them, and a catch-up dates old records as new.
- **Cost:** One comparison per commit, and up to 768 bytes per replica. After a step, a late start can be too early by up to its delay. If the leader's process has also
  restarted since the consumer's start, only timestamps decide, as before.
- **Test:** `late_status_finds_the_end_of_its_start_across_a_step_of_the_clocks` and `cursor_list_has_the_earlier_ends_of_the_log_after_a_step_of_the_clocks`. Both need the new field, so only the scripts ran without the fix.
