# Under gevent, an iterator skipped a discarded page after a long wait

- **Found by:** A model tester of [the fix for stray timers](gevent-interrupt-leaves-stray-timeout.md), which caused it. No release had the bug.
- **Symptom:** If `next` had waited over 0.5 s, a page that an exception then discarded was not repeated.
- **Cause:** The expired timeout and its traceback formed a reference cycle, which kept the frame of `__next__` and so the page.
- **Fix:** The wait clears the traceback of its own timeout.
- **Cost:** None.
- **Tests:** `test_reply_that_an_exception_discards_after_a_long_wait_of_a_greenlet_is_repeated`, and the script of this name.
