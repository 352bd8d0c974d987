# An `AsyncClient` iterator skipped a reply inside another object or in an enclosing task

- **Found by:** A model that fixed [the joint timeout](async-iterator-skips-page-after-joint-timeout.md). The enclosing task was found while fixing it.
- **Symptom:** After a timeout around `gather`, the iterator continued after a page that the program never got.
- **Cause:** The next step looked for an unclaimed reply only in the result of the task that had taken it.
- **Fix:** It searches the objects that only this result owns. If the task is gone and its reply is still unread, it collects garbage too.
- **Still open:** A task that a stored exception keeps. The program can reach it, so it is indistinguishable from a stored task whose result is read later, and
  [repeating that reply](async-iterator-repeats-delivered-page.md) is wrong.
- **Cost:** A program that stores the unread results of tasks pays a young collection per step, and a full one per minute.
- **Test:** `test_discarded_reply_is_repeated_from_inside_another_object_or_an_enclosing_task`.
