# After a rebuild from an outdated cache, a moved group started again empty

- **Found by:** A model tester of pass 1.
- **Symptom:** The group's first nodes served an empty log in generation 1.
- **Cause:** The rebuilt metadata had `moved` unset, so those nodes created initial replicas at their next start.
- **Fix:** Rebuilt metadata names no initial storage ID, so every new replica starts as a learner.
- **Tests:** `rebuilt_metadata_names_no_initial_replica`, and the script of this name.
