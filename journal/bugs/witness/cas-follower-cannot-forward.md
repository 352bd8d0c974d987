# A node never left a CAS follower that could not reach the leader

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Every append at that node failed, and the follower reported that it was ready.
- **Cause:** Readiness counted only received heartbeats. The client also skipped the health check if failed calls were far apart,
  or other calls succeeded.
- **Fix:** A follower pings the leader every 100 ms. After two failed pings or one failed forward it is not ready, but only if a
  heartbeat has arrived since, so that probes still move to it when the leader dies. Every failed call causes a health check.
- **Tests:** `partial_failures::client_leaves_a_follower_that_cannot_forward`, `endpoint_that_starts_to_refuse_is_replaced`, and
  the reproduction `cas_follower_cannot_forward`.
- **Cost:** Ten pings per second from each follower.
