# A failover between two clocks expired holds

- **Found by:** A model tester of group time.
- **Symptom:** After a failover, a hold of 30 minutes had expired after 3 s, and a retry paid twice. One replica's clock had omitted a pause, or had missed a correction.
- **Cause:** The successor took its own confirmed time as a lower bound on the time since the last mark. Both nodes had a confirmed origin, but not the same one, and the bound ignored readings beyond `max_clock_offset`.
- **Fix:** Each link report has the sender's estimate of the time, and the lowest estimate of any peer also limits the bound. The difference is then a step. Wall clocks would not do, because a node with a wrong one logs its estimate.
- **Cost:** Two or more bytes in each frame at format version 6. After a peer has reported an earlier time, downtime that the node could not measure extends holds and ages by up to that difference, until the process restarts.
- **Still open:** A successor that reboots and leads without any reading of the former leader still counts the difference. The lowest estimate is not saved.
  One with a slow clock that receives the last time mark late extends holds. `rebooted_successor_expires_holds` and `late_successor_extends_holds` are expected to fail.
- **Tests:** `failover_from_a_leader_whose_clock_has_omitted_a_pause_expires_no_hold`.
