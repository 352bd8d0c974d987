# A leader that was wrongly attested as stopped acknowledged after the recovery

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** In a rack cut, the operator attested a solo leader that still reached the store. It acknowledged a payment of
  generation 1 after `recover` had succeeded.
- **Cause:** The only test of an attestation was a status call.
- **Fix:** The kept node reads the attested node's record twice, two periods apart, and the command changes nothing if it differs.
- **Tests:** `attestation_for_a_silent_node_that_writes_its_record_is_refused`, and the script of this name.
- **Cost:** Two periods per run with `--stopped-node`: 2 s on the CAS service, and 60 s on S3 with 600 nodes. A node that is cut
  off from the store too is not detected, and neither is any if the kept node runs an earlier release.
- **Pass 2:** Such a node [serves nothing without the store](../../protocol/record-per-batch.md). For its return, the kept node rewrites the store's identity key
  before the command can succeed. Every call on a record already reads that key, and a change makes each solo leader read its register
  first. That costs one register read per solo group of the cluster and recovery. Overwriting the attested node's record would have made its
  other groups old too. `solo_leader_answers_nothing_after_a_forced_recovery_without_it` tests it. Both nodes must run this release.
