# Reads that waited for an unavailable group blocked the reads of other groups

- **Found by:** A model tester of pass 1.
- **Symptom:** With 60 readers on a group without a leader, reads and subscriptions of a paired group got `OVERLOADED`.
- **Cause:** A read reserved its `max_bytes` before it knew that the group could serve it, and kept that until its timeout.
- **Fix:** At most two reads of a node start with a large page. The others first wait for a small one, without a reservation.
  Releasing the reservation instead would let all waiting reads build uncharged pages when the group returns.
- **Tests:** The script `parked_reads_block_other_groups`.
- **Cost:** While two such reads wait, another large read takes a second proof of leadership.
