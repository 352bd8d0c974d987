# An `AsyncClient` iterator collected garbage for each page

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** A program that batched unread pages had 58 full collections in 30 pages, which blocked its event loop for 14 s.
- **Cause:** The fix of [a skipped page](async-iterator-skips-page-after-interrupt.md) called `gc.collect` while the last reply was unread and its finished task existed.
- **Fix:** The iterator starts no collection.
- **Cost:** A reply that only a reference cycle keeps at the next step is not restored, as in 0.5.0.
- **Test:** `test_stored_reply_of_a_task_causes_no_garbage_collection`.
