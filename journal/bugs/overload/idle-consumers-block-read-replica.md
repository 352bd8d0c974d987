# Idle consumers kept a read of a replica waiting

- **Found by:** A model tester of the fixes of 0.6.0.
- **Symptom:** Beside 7 idle `Consume` streams of its address, `ReadReplica` waited until its deadline.
- **Cause:** [Its reservation](read-replica-ignores-memory-budget.md) was in the share of subscriptions, which those streams keep for their lifetime.
- **Fix:** It is in the share of reads, and small enough for the part of the smallest buffer that subscriptions cannot take.
- **Tests:** `read_of_a_replica_does_not_wait_for_the_share_of_subscriptions`, and the script `idle_consumers_block_read_replica`.
