# A relay without outgoing links dropped credits

- **Found by:** a model tester of failover.
- **Symptom:** The credits of its row stayed pending without a limit.
- **Cause:** It answered its senders, and dropped what it could not pass on.
- **Fix:** It replies with an error, and the sender prefers the other relay for 5 s. A timeout at the sender would miss a relay that drops the acknowledgements.
- **Cost:** A relay of 0.5.0 reports nothing. After each 5 s, one more message can be lost and repeated.
- **Tests:** `credits_leave_a_relay_that_answers_but_has_no_route`, and the reproduction.
