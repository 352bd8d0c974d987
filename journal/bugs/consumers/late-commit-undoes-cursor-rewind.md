# A late commit undid a rewind

- **Found by:** A model tester of clients and consumers.
- **Symptom:** A rewind succeeded, the cursor then jumped forward again, and the replay skipped every record.
- **Cause:** A commit takes the maximum, and a rewind left no trace.
- **Fix:** A rewind supersedes the `cursor_version` of earlier attempts. See [the design](../../clients/late-cursor-calls.md).
- **Cost:** One more round trip for each change, and format version 6.
- **Test:** `late_attempt_undoes_no_later_call`.
