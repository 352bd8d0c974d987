# A call that expired in a failover named the silent leader

- **Found by:** A model that read a refused commit's changes in pass 1.
- **Symptom:** The error named the silent leader or no node, so the documented retry loop spent its next timeout there.
- **Cause:** A timeout took the hint of the last attempt.
- **Fix:** If a call expires while one replica does not answer, its error names another node's replica that does. The other
  replica's own node keeps its hint: see [expired-call-hints-own-node.md](expired-call-hints-own-node.md).
- **Tests:** `call_that_expires_during_a_failover_names_the_replica_that_answers`.
