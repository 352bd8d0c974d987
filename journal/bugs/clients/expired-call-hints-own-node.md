# A deposed leader hinted at itself

- **Found by:** A model tester of pass 1, in a fix of that pass.
- **Symptom:** In a rack cut with a stalled disk on the former leader, the documented retry loop made 17 attempts there and none
  at the new leader.
- **Cause:** An expired call named a responsive replica, and the own node always counted as one.
- **Fix:** A node never chooses itself. The earlier test had required that hint from the follower, and now asks both nodes without
  a replica.
- **Tests:** The script `expired_call_hints_own_node`.
