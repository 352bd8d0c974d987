# An `AsyncClient` iterator skipped a page after an interrupt

- **Found by:** A model tester of clients and connectors.
- **Symptom:** Ctrl-C during `asyncio.run` left gaps of 4,000 records.
- **Cause:** A reply was restored only if it was dropped while an exception was set. A task holds its result for longer, and its `repr` counted as a read.
- **Partial fix:** A reply with no field read is also restored if it is dropped after its task has ended, as after a timeout around that task.
- **Still open:** After Ctrl-C, a traceback or a signal handler keeps the task beyond the next step, or asyncio takes its `repr`. The iterator cannot distinguish that
  from a program that stores or prints the reply. An attempt ignored `repr`, collected garbage, and restored a live reply of a closed event loop. It passed the script,
  but [repeated pages](async-iterator-repeats-delivered-page.md) and [stalled](async-iterator-collects-garbage-for-each-page.md) in plain use, and was reverted.
- **Cost:** A program that drops the unread result of a task gets it again.
- **Test:** `test_reply_that_a_task_drops_is_repeated_unless_the_program_has_seen_it`. The script is an expected failure.
