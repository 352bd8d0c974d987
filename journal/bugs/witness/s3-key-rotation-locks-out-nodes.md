# The secret of a new S3 access key locked out running nodes

- **Found by:** A model tester of pass 1.
- **Symptom:** A second after it was written to `password_file`, every node was refused until its restart, although the old key
  was valid.
- **Cause:** The first fix of [s3-ca-is-not-reloaded.md](s3-ca-is-not-reloaded.md) used the new secret at once, with the
  old `username`. No release has this bug.
- **Fix:** A process changes its secret only after `SignatureDoesNotMatch`. If the file's secret is refused too, it tries the
  previous one again.
- **Tests:** `s3::changed_password_file_replaces_only_a_refused_secret`.
- **Cost:** The requests that meet the refusal fail, and their callers repeat them.
