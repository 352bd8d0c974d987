# The timer of a hidden hold showed its writer

- **Found by:** A model tester of access lists and limits.
- **Symptom:** A reader of one prefix saw the certificate name of every hold in the group.
- **Cause:** A system record without a row counted as having only offsets, but it has the writer of its append.
- **Fix:** It has a writer only for a name with `read` on all keys. Redacting it would fail the export of a name that may read every key in use.
- **Cost:** The timers of a name's own holds lose their writer too. The script `histories_and_grants_under_faults` expected the writer of every timer, and now expects none.
- **Tests:** `system_record_without_a_key_has_a_writer_only_for_a_reader_of_all_keys`, and the script `timer_records_reveal_hidden_writers`.
