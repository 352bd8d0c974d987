# An `AsyncClient` iterator skipped a page after a step whose task the program had stored

- **Found by:** A model tester of [the fix for nested `gather` calls](async-iterator-skips-page-after-timeout-around-nested-gather.md). No release had the rule.
- **Symptom:** A scan lost a page at each timeout.
- **Cause:** After a full collection that freed nothing, the iterator concluded that the program stores its tasks, and omitted the next one.
- **Fix:** That rule is deleted.
- **Cost:** A program that keeps unread replies only in finished tasks pays a full collection per step.
- **Tests:** `test_discarded_reply_is_repeated_after_a_step_whose_task_the_program_has_stored`, and the script of this name.
