# Four Java calls ignored `withTimeout`

- **Found by:** A model tester of clients and connectors.
- **Symptom:** `readSnapshot`, `listHolds`, `listPendingCredits` and `commitPositions` failed after the client's own timeout.
- **Cause:** They run several calls in the Rust client, which had only one timeout.
- **Fix:** They run on a view from `Client::with_timeout`.
- **Cost:** None.
- **Test:** `ClientTest.unansweredAppendHasUnknownOutcomeAfterTimeoutOrClose`.
