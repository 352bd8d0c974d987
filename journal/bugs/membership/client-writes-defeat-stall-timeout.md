# Client writes kept a placement command from reaching `--stall-timeout`

- **Found by:** A model tester of the operator's tools, on 0.5.0.
- **Symptom:** `rebalance --stall-timeout 3s` ran without end beside a move that could not finish.
- **Cause:** Any growth of a destination counted as copying, and a destination that leads or follows grows with each write.
- **Fix:** Beside writes, growth counts only while the destination is behind the index that its leader had at the previous poll. Excluding only leaders would miss a follower that keeps up.
- **Tests:** `writes_that_the_destination_keeps_up_with_are_no_copy_progress`, and the reproduction.
