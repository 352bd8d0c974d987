# A snapshot included a later cursor that release 0.5.0 had logged

- **Found by** a model that fixed [the same bug for new entries](early-snapshot-includes-later-state.md), with `snapshot_includes_undated_cursor_of_old_release.py`.
- **Symptom.** A snapshot from before the first run had a cursor that was created 2 s later.
- **Cause.** Release 0.5.0 logs no seal before a trim or a cursor commit in a group without a cursor, so the entry has the time of the previous one.
- **Fix.** `--until` cannot name a time from that entry's logical time to the next one, or to the start of the copy.
- **Cost.** Those times, which in an idle group can be long. Undated expiries of idempotency keys exclude nothing, since they would exclude most of an old history.
- **Test.** `cursor_without_a_seal_makes_the_times_up_to_the_next_entry_uncertain`.
