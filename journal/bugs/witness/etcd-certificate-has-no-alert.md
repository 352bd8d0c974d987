# The expiry alert ignored the certificates of etcd and S3

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With an etcd client certificate that expired in 5 days, the only expiry metric was 365 days ahead.
- **Cause:** The metric covered only the process's own certificate.
- **Fix:** Nodes and relays export the earliest expiry of their own files and those of `witness.tls`. The CA of an S3 store gets
  the warning in the log too.
- **Tests:** `expiry_time_includes_the_certificates_of_the_store`, and the reproduction `etcd_certificate_has_no_alert`.
- **Cost:** None.
