# An S3 error revealed the session token

- **Found by:** A model tester of access lists and limits.
- **Symptom:** With a mock that quotes the request as Amazon's `SignatureDoesNotMatch` does, the token reached the log and the status.
- **Cause:** Errors kept the whole response body, in the witness and in the backup.
- **Fix:** `RedactingConnector` reduces every failed response to four elements before `object_store` reads it. Replacing the token alone would miss its hexadecimal copy.
- **Cost:** The text of a proxy's error page is no longer shown.
- **Test:** `error_that_quotes_the_request_reveals_no_session_token`
