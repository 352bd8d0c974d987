# A forced recovery from an outdated leader hid a lost credit

- **Found by:** Simulator seed 810276 with transfers.
- **Symptom:** A group lost entries with two copies. Its log then had a credit without its predecessor, so the channel's positions did not show that loss.
- **Cause:** A paused leader resumed after a failover, and logged a delivery that named no predecessor. The forced recovery kept its log, and committed that entry.
- **First fix:** A delivery needed a proof of leadership from the last half of `shard.fence_timeout`. That missed a leader that was replaced within that time, and cost idle groups a round trip.
- **Fix:** A delivery without a predecessor has the highest term that has acknowledged a credit of its destination, and a leader of an earlier term does not log it. The sending node keeps one term per group.
  A source that has inherited its channels does not know the terms that its predecessors saw. It names the predecessor until its node has a confirmed acknowledgement of a later attempt:
  no higher term can have committed before that. No clock or timeout is involved, and the read round is gone.
- **Rejected:** Marking the uncommitted entries at the recovery. The repair relies on equal positions implying equal prefixes, so a gap must never be logged.
- **Tests:** `outdated_leader_logs_no_credit_without_its_predecessor`, `leader_of_an_earlier_term_than_an_acknowledgement_logs_no_credit`.
