# A failed refresh discarded valid S3 credentials

- **Cause:** From 5 minutes before their expiry, `object_store` refreshes at each request, and returns the error.
- **Fix:** The last credentials stay in use until new ones arrive or the store reports their expiry. One refresh runs at a time, in the background, and only the
  request that starts it waits, for 250 ms at most.
- **Tests:** `valid_credentials_outlast_a_failed_refresh`, and the script of this name.
