# A confirmed time was not saved if the clock stepped before the next tick

- **Found by:** a run of `.ci/run` in pass 2.
- **Symptom:** `step_of_a_solo_leaders_clock_stays_out_of_timestamps_also_across_a_restart` failed once on an idle machine, with a
  timestamp 1.1 s early. Its log shows restarts without a saved time.
- **Cause:** By reading: a peer's report confirms the time at once, but only a tick saved it, and only while it was still
  confirmed.
- **Fix:** Each iteration of the shard saves it.
- **Test:** `time_is_saved_before_the_tick_that_follows_its_confirmation`.
