# A client that got only successes did not learn of a replaced follower

- **Found by:** A model tester of pass 1.
- **Symptom:** At the next failover its payment failed with an unknown outcome after 5 s. If the former follower was isolated but
  reachable for clients, the client never found the new leader.
- **Cause:** It refreshed its metadata only if an error named a newer version or no replica was reachable, and then preferred its
  connected nodes.
- **Fix:** A group that has had no answer for 500 ms after a failure or a probe requests metadata, at most once per second and
  client. A refresh skips silent nodes. If two find nothing newer, the second asks a node without a connection. An ordinary
  failover ends earlier, so it causes no storm of refreshes.
- **Tests:** `only_a_lasting_stall_requests_metadata`, and the scripts `client_misses_new_replica` and
  `client_stays_on_isolated_node`.
- **Cost:** While a group is unavailable, each of its clients fetches the metadata each second, and opens a connection every other
  second.
