# After a failover, an import could not continue with `--min-copies 1`

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** Each run failed with `min_copies is 2` while the group was solo.
- **Cause:** The repeat of a logged `INSUFFICIENT_COPIES` lacks `logged` even if it accepts one copy, so the import kept that sequence.
- **Failed attempt:** Only an attempt with `min_copies = 2` lacked it. That [called a refusal final which a recovery could apply](../recovery/recovery-applies-refused-fallback.md), and was undone.
- **Fix:** The nodes answer as before, and the import takes a new sequence. A request for one copy gets that error only as the committed result of its sequence, which is
  final within the generation. A forced recovery that applies the earlier attempt loses the new one, and ends the import anyway.
- **Tests:** `batch_that_a_successor_has_refused_for_two_copies_is_appended_with_one`, and the script of this name.
