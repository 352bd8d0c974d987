# A lack of file descriptors was reported as `DATA_DAMAGED`

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With a limit of 1,024 open files and 990 idle connections, gets of intact data failed with that code.
- **Cause:** Every failed read became that error.
- **Fix:** A read that fails for lack of descriptors or memory returns `UNAVAILABLE`. `max_connections` is still not lowered to
  fit the limit.
- **Tests:** The reproduction `connections_starve_storage`.
