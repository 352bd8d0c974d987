# A partial commit was reported as not applied

- **Found by:** A model tester of clients and consumers.
- **Symptom:** `commit_positions` failed with `not_applied` after it had moved the cursor in other groups.
- **Cause:** It returned the first error with that group's outcome. So did `cursor set` and `cursor delete`.
- **Fix:** All three use `Client::change_groups`, whose error is "not applied" only if that holds in every group.
- **Cost:** After an error in one group, the commands still change the others.
- **Test:** `change_of_several_groups_is_not_applied_only_if_none_has_changed`.
