# A group counted as paired while its follower lacked entries that its leader had restored

- **Found by:** the simulator, in seed 6 of `replaced_peer_that_returns_refills_both_replicas_before_its_removal`, after a change of its timing.
- **Symptom:** For up to 5 s the status said `paired` without lost records, and the former replica was removed. Only the leader then had those entries.
- **Cause:** The sender of a snapshot had asked the receiver for its lost ranges before that had any. The receiver recorded no refusal, so it did not presume the sender corrupt after its own repair.
- **Fix:** The installation of a snapshot with lost ranges counts as a refusal to its sender. The status also compares the lost ranges of both replicas.
- **Cost:** None.
- **Test:** That test.
