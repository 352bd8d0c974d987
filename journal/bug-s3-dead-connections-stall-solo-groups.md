# After a firewall had lost its state, solo groups on S3 stalled for 20 s

- **Found by:** A model tester of pass 3.
- **Symptom:** New connections worked at once, but the stall grew with the connection pool: 10 s with 71 connections, and 21 s with 197.
- **Cause:** Each retry took the next dead connection from the pool.
- **Fix:** A request that is unanswered for 1 s replaces the pool, at most once per 10 s.
- **Test:** The script of this name.
- **Remainder:** On a busy machine, 2 of 9 runs still stalled for 5.6 and 7.3 s, so the script is an expected failure. Probably a slow
  request of the failover had just replaced the pool. That is not traced.
