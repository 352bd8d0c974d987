# Subscriptions of vanished clients attracted the takeover

- **Found by:** a model tester of clients and consumers.
- **Symptom:** The rack without clients won most groups.
- **Cause:** Any waiting call made a group fail over sooner, and payers that wait for a reply send nothing.
- **Fix:** Waiting calls no longer count. A node pings its recent callers instead. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `rack_that_a_waiting_writer_reaches_takes_over`, and the reproduction.
