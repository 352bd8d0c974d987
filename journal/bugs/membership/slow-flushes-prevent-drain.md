# With flushes of 1.2 s on all nodes, `drain-node` never finished

- **Found by:** A model tester of pass 1.
- **Symptom:** In the simulator, 25 leadership transfers failed in 300 s.
- **Cause:** A transfer takes several flushes, and its timeout was at most 3.2 s.
- **Fix:** A slow flush of either node postpones the deadline, for up to 24 s. Further doublings alone failed in 14 of 30
  seeds with flushes of up to 2 s: a transfer that is cancelled during the successor's election resets them.
- **Test:** `leader_is_drained_although_every_flush_takes_seconds`.
- **Cost:** While flushes stay slow, a transfer can hold its group's calls for that long.
