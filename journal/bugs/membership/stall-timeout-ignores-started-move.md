# A move that copied nothing kept its command running for ever

- **Found by:** The journal of 0.3.0 listed it as an open problem.
- **Symptom:** With the destination cut off from both members, `move-group` never ended.
- **Cause:** Any running move counted as activity.
- **Fix:** Activity is a move that starts or ends, or a change of a destination's size or last index. The move stays in the
  placement after the failure.
- **Tests:** `started_move_that_copies_nothing_fails_the_command`.
