# A forced recovery applied a payment that was refused with `logged`

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A cut-off leader had an attempt in its log. Its successor logged `INSUFFICIENT_COPIES` for the repeat, and was lost.
  The recovery committed the attempt.
- **Cause:** The refusal of a request with `min_copies = 2` was final on one copy.
- **Fix:** A decline of such a request waits for two copies, as its success would. `INSUFFICIENT_COPIES` cannot wait. It is still
  logged for a producer, but has `logged` only if it has two copies or the leader has been paired in its term, so that the peer has
  no other attempt.
- **Rejected:** Dropping the kept replica's uncommitted entries can lose acknowledged writes. Not logging the refusal would let a
  delayed attempt apply after a program of 0.3.0 has taken a new sequence.
- **Tests:** `lack_of_copies_is_final_only_if_the_peer_can_have_no_other_attempt`,
  `decline_of_a_write_that_needs_two_copies_waits_for_them`, and the script of this name.
- **Cost:** After an unanswered attempt and a failover, the clients report an unknown outcome instead of a refusal.
