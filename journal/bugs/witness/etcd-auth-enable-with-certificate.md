# `auth enable` locked out nodes with a client certificate and a password

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Every call failed with "permission denied" until the node was restarted.
- **Cause:** The client had no token, and waited for the error "user name is empty". With a certificate, etcd takes its common
  name as the user instead.
- **Fix:** A client with a password and without a token also logs in after `PERMISSION_DENIED`.
- **Tests:** `etcd::running_client_with_a_certificate_logs_in_after_auth_enable`, and the reproduction
  `etcd_auth_enable_with_certificate`.
- **Cost:** None.
