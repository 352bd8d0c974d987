# An `AsyncClient` iterator skipped a page after a timeout around nested `gather` calls

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** A scan lost a page at nearly every timeout.
- **Cause:** The result of the inner `gather` was a second reference to the reply, which therefore counted as stored by the program. No collection ran.
- **Failed attempt:** It collected garbage if any task had failed since the reply was taken. A second tester still lost pages with `shield`, with an inner `wait_for`, and if the timeout cancelled only a future.
  An unrelated cancelled task also made it omit a later full collection (`async_iterator_skips_page_beside_cancelled_task`).
- **Fix:** When a task takes a reply, the iterator follows the task's callbacks to the futures that wait for it. If one of them has failed at the next step, a full collection runs, whoever seems to own the reply.
- **Cost:** One walk over those futures per task, through the private attribute `_callbacks`. Only Python 3.11 was tested. A `gather` that is created after the task has taken its reply is not seen, so the earlier rules decide.
- **Tests:** `test_discarded_reply_is_repeated_from_inside_another_object_or_an_enclosing_task`, the script of this name, and `async_iterator_skips_queued_page_after_timeout_around_shared_result`.
