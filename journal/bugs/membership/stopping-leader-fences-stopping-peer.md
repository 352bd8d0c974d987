# Two nodes that stop gracefully together fence each other

- **Found by:** a model tester of pass 3.
- **Symptom:** After SIGTERM to both nodes, half of the groups could not resume on one of them.
- **Cause:** A leader that accepted no more calls still fenced its stopped peer.
- **Fix:** A stopping node fences only for a call that one copy would answer. The first version also counted long polls, which
  `stopping_leader_fences_for_long_poll` shows.
- **Test:** `pair_that_stops_together_resumes_on_the_follower_alone`, and the reproduction.
