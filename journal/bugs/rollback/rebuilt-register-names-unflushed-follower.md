# A rebuilt register could name a follower for its unflushed entries

- **Found by:** The model check, in the walk `--tails --first-seed 377015`. It was not shown on real processes.
- **Symptom:** A leader lacked a committed entry.
- **Cause:** A solo leader crashed and lost an uncommitted entry, which its follower had only in memory. The follower reported the longer log, so the new register named it alone.
  It then crashed too, lost all unflushed entries, and won the election.
- **Fix:** A replica that does not lead reports its log only once all of it is flushed.
- **Cost:** `rebuild-store` may poll once more.
- **Test:** `follower_reports_no_unflushed_entry_for_a_rebuilt_register`, and that walk.
