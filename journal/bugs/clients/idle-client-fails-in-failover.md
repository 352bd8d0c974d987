# An idle client's append failed in a failover with an unknown outcome

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After 2 idle hours and a pause of one node, 8 of 16 appends failed with `PRODUCER_EXPIRED`.
- **Cause:** The first attempt went to the silent leader. The group knew only that the producer had expired, and not whether that
  attempt came before.
- **Fix:** The expiry names the producer's last sequence (`../producer-end-markers.md`), and the client moves the calls after it to a
  new producer. The outcome stays unknown if a node of 0.3.0 has logged the expiry, or if the client's previous call had failed
  without being logged.
- **Test:** `expiry_before_the_pending_sequences_moves_calls_with_unknown_attempts_too`,
  `expired_producer_is_refused_for_ever_and_the_client_replaces_its_own`, and the script.
