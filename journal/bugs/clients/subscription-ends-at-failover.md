# Idle subscriptions ended on the node that took over

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After the leader was killed, 6 of 10 subscriptions on its follower ended with a hint to the dead node.
- **Cause:** The local replica had twice `fence_timeout` to notice a failed link, counted from the call's arrival. A waiting read
  had used that up.
- **Fix:** The time counts from the call's first failed attempt.
- **Tests:** The script `subscription_ends_at_failover`.
- **Cost:** If only the forwarding link is broken, a call that was already waiting gets its hint up to 400 ms later.
