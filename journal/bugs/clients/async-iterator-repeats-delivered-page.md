# An `AsyncClient` iterator repeated a delivered page

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** A program that printed the result of `wait_for`, or stored a page and its task unread, got the same page at each step.
- **Cause:** The fix of [a skipped page](async-iterator-skips-page-after-interrupt.md) did not count `repr` as a read, and restored a live reply if its event loop was closed.
- **Fix:** `repr` reads all fields, and only a dropped reply is restored. A reference count cannot replace that rule: a program may store only the task.
- **Cost:** Ctrl-C can skip a page again, as in 0.5.0.
- **Test:** `test_formatted_reply_of_a_task_is_not_repeated` and `test_stored_reply_of_a_task_is_not_repeated`.
