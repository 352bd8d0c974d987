# A correction of both racks' clocks expired holds early

- **Found by:** A model tester that reproduced the project's known bugs.
- **Symptom:** `HOLD_NOT_OPEN` 8 s into a timeout of 600 s.
- **Cause:** Any confirmed time counted as elapsed. The same step also expired idempotency keys, producers and records.
- **Fix:** The leader logs what its monotonic clock does not account for as a step, which moves deadlines and ages. See [group-time.md](../../ledger/group-time.md).
- **Cost:** Format version 6. Each open hold is logged again after a step.
- **Tests:** `hold_lasts_for_its_timeout_while_the_clocks_of_both_racks_step`, `follower_keeps_a_hold_through_a_step_that_its_leader_has_not_logged`, `step_of_both_racks_deletes_nothing_early`.
