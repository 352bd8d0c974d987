# A Python consumer dropped the error of one group

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** After a trim past its cursor, one group delivered nothing and raised no error while others had a backlog.
- **Cause:** The iterator cleared the error before each step, also one that still waited behind queued pages.
- **Fix:** `clear_error` clears only an error that has been returned.
- **Cost:** None.
- **Test:** Only the script of this name, which `.ci/run --release` runs. A test with five groups passed without the fix, and was dropped.
