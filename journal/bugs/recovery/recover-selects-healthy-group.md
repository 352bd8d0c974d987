# `recover --all-unavailable` recovered healthy groups between two leaders

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** During a leadership transfer, 4 groups got a new generation, and their intact peers were retired.
- **Cause:** One sample without a leader counted as unavailable, and nothing was checked again.
- **Fix:** The planner refuses a pair whose members are verified and connected. The command plans again after 1 s. A replica that
  has begun to commit since the plan refuses its retirement.
- **Tests:** `intact_and_connected_pair_is_not_recovered_between_two_leaders`,
  `replica_that_commits_alone_since_the_plan_is_not_retired`, and the script of this name.
- **Cost:** Each run of `recover` takes 1 s longer.
