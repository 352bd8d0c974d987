# An `AsyncClient` iterator skipped pages beside another one, and searched unrelated tasks

- **Found by:** A model tester of [the fix for queued pages](async-iterator-skips-page-behind-a-queue.md). No release had the search.
- **Symptom:** Concurrent scans lost 10 to 30% of their records after timeouts. A task with a large cached result blocked the event loop for 0.5 s per page.
- **Cause:** Each step searched all finished tasks for the reply of any iterator. After finding another one's, it concluded that the program stores its tasks, and omitted the next full collection.
- **Fix:** It searches only for its own reply, and only in the tasks that no search had found finished before that reply was taken.
- **Failed attempt:** It identified the reply by `id`. That call let Ctrl-C arrive while a frame held the reply, and `async_iterator_skips_page_after_interrupt` failed.
- **Cost:** One weak entry per finished task that is alive.
- **Tests:** `test_queued_replies_search_no_old_task_and_ignore_the_task_of_another_iterator`, the script of this name, and `async_iterator_searches_unrelated_task_results`.
