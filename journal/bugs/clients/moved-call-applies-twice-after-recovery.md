# A call that had moved to a new producer could apply twice after a forced recovery

- **Found by:** a model tester of pass 2.
- **Symptom:** Read, not run. A former leader holds the first attempt uncommitted, its successor expires the producer, and a
  recovery keeps the former leader while the call is pending.
- **Cause:** The fix of `idle_client_fails_in_failover` took a proof about one generation for all.
- **Fix:** Such a call stays in the generation of the proof, and ends with an unknown outcome in a later one.
- **Test:** `expiry_before_the_pending_sequences_moves_calls_with_unknown_attempts_too`.
