# `recover` retired a survivor that had resumed since the plan

- **Found by:** A model tester of pass 1.
- **Symptom:** In a run over 80 groups, the survivor acknowledged a payment to the last one, which was then lost.
- **Cause:** Nothing was checked between the plan and a retirement.
- **Fix:** A replica that can commit refuses its retirement, unless the plan saw it so.
- **Tests:** `replica_that_commits_alone_since_the_plan_is_not_retired`, and the script of this name. The script names its groups,
  because `--all-unavailable` now skips them for the better log.
