# An `AsyncClient` iterator skipped a page after an interrupt

- **Found by:** A model tester of clients and connectors.
- **Symptom:** Ctrl-C during `asyncio.run` left gaps of 4,000 records.
- **Cause:** A reply was restored only if it was dropped while an exception was set. A task holds its result for longer, a traceback keeps that task, and asyncio takes its `repr`.
- **Failed attempt:** It ignored every `repr`, collected garbage, and restored a live reply of a closed event loop. That [repeated pages](async-iterator-repeats-delivered-page.md)
  and [stalled](async-iterator-collects-garbage-for-each-page.md) in plain use, and was reverted.
- **Fix:** A reply with no field read is restored if it is dropped after its task has ended. It also is if only the main task of `asyncio.run` refers to it at the next step,
  since the program has no reference to that task. Only the abbreviated `repr` of `reprlib`, which asyncio uses and which shows no record, counts as no read.
- **Cost:** A program that drops the unread result of a task gets it again. The main task is recognized by the standard library's handler of SIGINT. With another handler,
  a stored traceback can still keep a reply.
- **Tests:** `test_reply_that_a_task_drops_is_repeated_unless_the_program_has_seen_it`, `test_reply_that_ctrl_c_keeps_from_the_caller_of_run_is_repeated`.
