# A late commit recreated a deleted cursor

- **Found by:** A model tester that tried the known bugs.
- **Symptom:** A paused node forwarded a commit long after its timeout. The deleted holding cursor returned, and blocked trims.
- **Cause:** A deletion left no trace, and a call's timeout starts when the node reads it.
- **Fix:** A deletion supersedes the `cursor_version` of earlier attempts. For a stub that sends none, a node refuses changes that may have waited beyond their
  timeout during its own pause. See [the design](../../clients/late-cursor-calls.md).
- **Cost:** Such a stub gets `UNAVAILABLE` for 2 s after the pause.
- **Test:** `cursor_change_without_a_version_is_refused_after_a_pause_beyond_its_timeout`.
