# A dropped asyncio subscription kept its client open

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** 50 closed clients kept 50 connections, and went on polling.
- **Cause:** The task that waits for a reply owned the subscription, and nothing ended it.
- **Fix:** Dropping the subscription ends that task.
- **Test:** `test_dropped_subscription_releases_the_connections_of_its_closed_client` in `clients/python/tests`.
