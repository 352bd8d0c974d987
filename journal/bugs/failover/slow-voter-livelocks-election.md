# A voter with slow flushes never sends its vote

- **Found by:** a model tester of pass 3.
- **Symptom:** With flushes of 500 to 700 ms on one node, a transfer left groups without a leader for 69 s and more.
- **Cause:** Each flush ended a suspicion, which repeated the request. The voter saved its ballot again, and held the reply for that flush too.
- **Fix:** An unchanged ballot is not saved.
- **Test:** `repeated_vote_request_is_answered_without_another_flush`, and the reproduction.
