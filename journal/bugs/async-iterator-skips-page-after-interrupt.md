# An `AsyncClient` iterator skipped a page after an interrupt

- **Found by:** A model tester of clients and connectors.
- **Symptom:** Ctrl-C during `asyncio.run` left gaps of 4,000 records.
- **Cause:** A reply was restored only if it was dropped while an exception was set. A task holds its result for longer, and its `repr` counted as a read.
- **Fix:** A reply with no field read is also restored if it is dropped after its task has ended. That alone failed the script, because a traceback or a signal
  handler keeps the task. So if that task still exists at the next step, the iterator collects garbage, and restores the reply if the event loop is closed.
- **Cost:** A program that drops the unread result of a task gets it again. One that keeps the task of an open loop must take its result.
- **Test:** `test_reply_that_a_task_drops_is_repeated_unless_the_program_has_seen_it` and
  `test_reply_of_an_interrupted_event_loop_is_repeated_while_its_task_exists`.
