# After a firewall had lost its state, solo groups on S3 stalled for 20 s

- **Found by:** A model tester of pass 3.
- **Symptom:** New connections worked at once, but the stall grew with the connection pool: 10 s with 71 connections, and 21 s with 197.
- **Cause:** Each retry took the next dead connection from the pool.
- **Fix:** A request that is unanswered for 1 s replaces its pool, unless that pool has had no response yet, or a response within the last
  2 s took over 1 s. Pass 3 allowed one replacement per 10 s instead, which a slow request could use up: 2 of 9 runs stalled for 5.6 and 7.3 s.
  Now 20 of 20 pass on a busy machine.
- **Tests:** The script of this name, `dead_connections_are_discarded_soon_after_a_slow_response` and `slow_store_keeps_its_connections`.
