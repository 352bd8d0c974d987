# Closing a Java client reported an applied commit as not applied

- **Found by:** A model tester that tried other systems' bug reports.
- **Symptom:** `close` failed a running `commitPositions` with `NotApplied`, although the cursor had moved.
- **Cause:** The commit ran as a read, whose cancellation changes nothing.
- **Fix:** Its cancellation has an unknown outcome.
- **Cost:** None.
- **Test:** `ClientTest.unansweredAppendHasUnknownOutcomeAfterTimeoutOrClose`.
