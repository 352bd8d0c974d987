# A refused certificate was reported as a write error

- **Found by:** A model that read a refused commit's changes in pass 1.
- **Symptom:** A client with an untrusted certificate could get an error without the TLS alert, such as "inactive stream".
- **Cause:** In TLS 1.3 the client learns of the refusal only when it reads. The server closed at once, so a write could fail
  first, and the client returned that error.
- **Fix:** The server discards the client's bytes for up to 1 s after its alert. The client reports the error of the response.
- **Tests:** `refused_certificate_is_reported_with_the_tls_alert`.
