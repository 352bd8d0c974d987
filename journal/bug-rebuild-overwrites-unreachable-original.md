# `rebuild-store` for a staging copy overwrites the store of an unreachable original

- **Found by:** a model tester of pass 1.
- **Symptom:** Every node of the original then exits.
- **Cause:** `check_other_installation` passes if the command reaches the original's store and none of its nodes.
- **Fix:** Open, not tried.
- **Test:** The reproduction of this name, which is expected to fail.
