# An `AsyncClient` iterator skipped a page after a timeout around nested `gather` calls

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** A scan lost a page at nearly every timeout.
- **Cause:** The result of the inner `gather` was a second reference to the reply, which therefore counted as stored by the program. No collection ran.
- **Fix:** The step also collects garbage if the reply's task still exists, and a task of its event loop has been cancelled or has failed since the reply was taken.
- **Cost:** A program that stores tasks and their unread replies pays up to one full collection per timeout. By reading, a gap remains if the timeout cancels only futures that are no tasks.
- **Tests:** `test_discarded_reply_is_repeated_from_inside_another_object_or_an_enclosing_task`, and the script of this name.
