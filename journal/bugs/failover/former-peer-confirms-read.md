# A replaced peer's echo confirmed a read after the learner had taken over

- **Found by:** a model that read the code in pass 3. Reproduced in the model of the protocol in pass 4.
- **Symptom:** The move's register write lands, and its reply is late. The witness elects the learner, which commits. The old peer echoes
  the round of a later read, the reply arrives, and the leader serves a stale value.
- **Cause:** `promote_learner` kept the confirmed round. No exhaustive scenario had both a move and a read.
- **Not reachable by clients.** The shard parks every call during a move, so such a read gets its round only after the promotion. With real
  processes and the same order of events, the read failed in 4 of 4 runs. Only that rule of the shard hid the fault.
- **Fix:** The promotion discards the confirmations.
- **Tests:** `former_peer_confirms_no_read_once_the_learner_has_replaced_it`, and the scenario `move-read`.
- **Cost:** A read that is pending at the start of a move also waits for the new peer's next acknowledgement.
