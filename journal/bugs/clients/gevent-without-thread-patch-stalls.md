# With `patch_all(thread=False)`, concurrent Python calls stalled

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** Each call blocked the process for 1.5 s.
- **Cause:** The client waited in greenlets once `socket` was patched, and then took a native lock.
- **Fix:** It does so only if `threading.Lock` is patched too.
- **Cost:** Such a call blocks its thread, as in 0.5.0.
- **Test:** `test_calls_wait_in_greenlets_only_if_locks_are_patched`, and the script of this name.
