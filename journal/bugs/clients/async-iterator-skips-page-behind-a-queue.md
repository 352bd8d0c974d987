# An `AsyncClient` iterator skipped pages in a program that queues them

- **Found by:** A model tester of [the fix for enclosing tasks](async-iterator-skips-wrapped-reply.md).
- **Symptom:** 15 of 20 records arrived. A task that returned its page beside 400 strings lost it too.
- **Cause:** One queued page suspended the full collections for a minute, and the search in a task's result ended after 256 objects.
- **Fix:** A finished task that owns an unread reply always causes a full collection, unless the program stores such tasks. The search has no limit.
- **Cost:** One pass over all tasks per step while the last reply is queued unread. The set of finished tasks is private to asyncio, and only Python 3.11 was tested. Without it, the limit of one minute applies.
- **Test:** `test_discarded_reply_is_repeated_from_inside_another_object_or_an_enclosing_task`.
