# A node whose clock was behind used expired S3 credentials

- **Found by:** A model's reading of 0.3.0.
- **Symptom:** Against a mock, every request failed with `ExpiredToken` until the local clock neared the expiry.
- **Cause:** The provider of temporary credentials renews them five minutes before their expiry, by the local clock.
- **Fix:** That error code discards the cached credentials. Amazon S3 itself was not tested.
- **Test:** `s3::temporary_credentials_are_renewed_once_the_store_reports_their_expiry`.
