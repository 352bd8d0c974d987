# After the deletion of a backup's cursor, a trim of 0.5.0 moved into earlier snapshots

- **Found by:** A model tester of the upgrade.
- **Symptom:** `restore --until` to a time before the trim succeeded without the trimmed records.
- **Cause:** 0.5.0 seals only a group with a cursor, and the copier assumed its own from the start of a series on.
- **Fix:** It follows the deletion and the next commit of that cursor in the log, also across files, and withdraws the times around an undated command in between.
- **Rejected:** Doing so for every command without a seal. 0.5.0 also omits it within one millisecond, so a busy cluster would lose many times, each with an entry in every manifest.
- **Tests:** `trim_after_the_start_is_uncertain_only_while_the_cursor_is_deleted`, and the reproduction.
