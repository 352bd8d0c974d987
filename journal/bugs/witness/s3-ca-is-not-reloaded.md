# Running nodes never reloaded the CA file of an S3 store

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After the store's CA was replaced in the documented order, no group failed over.
- **Cause:** The backend read `tls.ca` and `password_file` once.
- **Fix:** It reads both again before a request, at most once per second, and keeps the last valid contents. A new CA file
  replaces the HTTP client and its connections.
- **Tests:** `s3::running_client_reloads_its_ca_file`, and the reproduction `s3_ca_is_not_reloaded`.
- **Cost:** None.
