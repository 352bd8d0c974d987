# An etcd that lacked CPU time got a storm of new connections

- **Found by:** A model-run test of work that was never merged ([../refused-work.md](../../releases/refused-work.md)).
- **Symptom:** With 600 nodes, thousands of connections were replaced during a rack cut, and their fences had unknown outcomes.
- **Cause:** After 300 ms of silence each node dialed all members, and again every second. It failed the calls of a replaced
  connection after 1.2 s, although that member was only slow.
- **Fix:** After a slow health check, a search starts only after twice that duration, and spaces its dials by that duration. Silent
  attempts back off. Both limits are 4 s. A replaced connection stays open while it passes health checks and has calls.
- **Rejected:** Timeouts that grow with the node count would delay every failover of a large cluster. The delay of the search alone left
  24,000 connections. The other three changes of that work, to probes and campaigns, were not ported.
- **Tests:** `store_that_stays_slow_causes_one_search_for_another_endpoint`, `call_on_a_replaced_connection_fails_only_if_its_process_is_silent`.
- **Cost:** For 10 s after a slow reply, leaving a dead etcd member takes up to 4 s.

`measure_store --nodes 600 --probe-rates 5000,5000`, with three members on one core of a busy machine, in alternating runs. No cluster of
600 nodes was run. The probes overloaded that etcd in both builds.

| Build | Connections, sampled | First storm | Unconfirmed of 12,000 writes |
|---|---|---|---|
| Before | 22,254, 23,535, 18,483 | 7.8, 4.5, 6.7 s | 1,355, 0, 1,594 |
| After | 8,634, 9,037, 7,293 | 3.0, 3.1, 2.4 s | 0, 21, 0 |
