# A background step of CI replaced the binary of a running cluster

- **Found by:** a CI run of pass 3.
- **Symptom:** `test-external-clients` could not restart a node from `target/debug/twinlog (deleted)`.
- **Cause:** `test-packages` builds that file with other features.
- **Fix:** The client tests use a copy.
- **Test:** `.ci/run`.
