# A Python consumer dropped the error of one group

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** After a trim past its cursor, one group delivered nothing and raised no error while others had a backlog.
- **Cause:** The iterator cleared the error before each step, also one that still waited behind queued pages.
- **Fix:** `clear_error` clears only an error that has been returned.
- **Cost:** None.
- **Tests:** `error_behind_the_pages_of_another_group_is_not_cleared_before_it_is_returned`, and the script of this name.
