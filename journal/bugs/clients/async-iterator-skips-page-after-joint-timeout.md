# One timeout around two `AsyncClient` iterators skipped a page

- **Found by:** A model tester of the clients, with `async_iterator_skips_page_after_joint_timeout.py`.
- **Symptom:** With `wait_for(gather(...))` or a `TaskGroup`, the faster iterator lost its page at each timeout.
- **Cause:** The reference cycle of the `CancelledError` kept the finished task and its page beyond the next step, so the page was dropped too late.
- **Fix:** If only its finished task refers to an unread reply, the next step collects the young generations, and then all. A stored reply has a second reference, so the
  [collections for each page](async-iterator-collects-garbage-for-each-page.md) do not return. If a full collection does not free the task, the program stores it, and the following steps omit that one.
- **Cost:** A collection after such a timeout. A reply inside another object that a task returns is still repeated only if it is dropped before the next step.
- **Test:** `test_reply_that_a_timeout_of_another_iterator_discards_is_repeated`.
