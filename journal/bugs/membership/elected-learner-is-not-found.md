# Clients did not find a learner that had been elected during a move

- **Found by:** a model tester of pass 3.
- **Symptom:** After the leader's crash, about half of all new clients failed for their whole timeout.
- **Cause:** The fix of `crash_during_move` lets the learner lead. The former peer hints at the dead leader, and the client kept
  its target after an unreachable hint.
- **Fix:** The client then tries another reachable replica.
- **Test:** The script.
