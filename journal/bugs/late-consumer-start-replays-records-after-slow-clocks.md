# A late consumer starts as early as the clocks were behind (open)

- **Found by:** A model tester of the fix for late consumers.
- **Symptom:** With `last_records = 0`, it got records from 27 s before its start. Nothing is skipped.
- **Cause:** The clocks were behind at the leader's restart, and were corrected before the status. The search takes the earliest time of all samples, and none precedes the start.
- **Failed attempt:** Sending `age_bounds` with all samples did not change the result, and was undone. By reading, the step forward moves the earlier time marks, so they bound nothing.
- **Test:** The script of this name, which is expected to fail.
