# A CAS leader whose port was blocked stopped the whole service

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** No register call succeeded, and all three processes reported that they were ready.
- **Cause:** Heartbeats use the leader's own connections, so no follower campaigned, while forwarded requests never arrived.
- **Fix:** A process that has answered no report for 1.5 s, while both others answer it, suspends its Raft requests and is not
  ready. See [../partial-failures-of-the-cas-service.md](../../witness/partial-failures-of-the-cas-service.md).
- **Tests:** `partial_failures::leader_whose_port_is_blocked_is_replaced`, the tests in `watchdog.rs`, and the reproduction
  `cas_leader_port_blocked`.
- **Cost:** None.
