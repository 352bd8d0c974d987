# A late consumer starts early after a step back and a restart (open)

- **Found by:** A model tester of the fix for late consumers.
- **Symptom:** With `last_records = 0`, it got records from 27 s before its start. Nothing is skipped.
- **Cause:** The clocks were behind at the leader's restart, and were corrected before the status. The search takes the earliest time of all samples, and none precedes the start.
- **Failed attempt:** Sending `age_bounds` with all samples did not change the result, and was undone. By reading, the step forward moves the earlier time marks, so they bound nothing.
- **Second attempt:** [The periods of the group time](../../clients/late-start.md) bound the start by the consumer's delay instead of the clocks' error. The script passes if a mark has the step before
  the nodes stop, as in 7 of 9 runs with different waits. Otherwise nothing has measured the 25 s since the last record.
- **Test:** The script of this name, which is expected to fail.
