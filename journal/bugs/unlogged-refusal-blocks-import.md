# After a failover, an import could not continue with `--min-copies 1` (open again)

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** Each run failed with `min_copies is 2` while the group was solo.
- **Cause:** The repeat of a logged `INSUFFICIENT_COPIES` lacked `logged` even if it accepted one copy, so the import kept that
  sequence.
- **State:** The fix let only an attempt with `min_copies = 2` lack it. That [called a refusal final which a recovery could apply](recovery-applies-refused-fallback.md), which is worse,
  so 0.6.0 has undone it. The import continues once the group is paired. Not tried: to decide such a repeat again under its own sequence.
- **Tests:** The script of this name, which is expected to fail.
