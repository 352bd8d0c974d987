# An idle client's append failed after a graceful restart

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** 1 of 16 appends to a healthy cluster failed with `PRODUCER_EXPIRED`, outcome unknown.
- **Cause:** The call was forwarded, so the client could not count its attempts.
- **Fix:** That of `idle-client-fails-in-failover.md`.
- **Test:** Those of that bug, and the script.
