# A CAS leader that could not send large messages kept leading

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With its full-size packets corrupted or dropped, no group failed over in a rack cut.
- **Cause:** Small heartbeats arrived on new connections, and nothing ended a leadership without commits.
- **Fix:** A leader whose first uncommitted entry is 1.5 s old, while both others answer, suspends its Raft requests for 3 s
  ([../partial-failures-of-the-cas-service.md](../../witness/partial-failures-of-the-cas-service.md)). As a follower it is not ready after it has
  failed to forward a request, so nodes leave it.
- **Tests:** `timeout_of_a_commit_doubles`, and the reproduction `cas_leader_cannot_replicate`, also with `--drop`.
- **Cost:** An entry that needs more than 1.5 s on a slow link can cause elections until the timeout has grown.
