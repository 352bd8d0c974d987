# One reader attracted the takeover

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** All payers lost every group to a rack that only a reader reached.
- **Cause:** Any call counted as contact with the clients.
- **Fix:** A rack that writers reach claims before one that only readers reach. A library client marks a leader query for which only reads wait. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `rack_with_the_writers_wins_against_the_preferred_one_with_readers`, and the reproduction.
