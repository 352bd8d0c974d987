# A proxy's maintenance page answered probes

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With its peer and MinIO both down, a leader acknowledged 10 of 10 appends, because nginx redirected its probes to a
  page.
- **Cause:** The probe discarded the outcome of its `GET`, so status 200 counted as contact.
- **Fix:** A probe succeeds only on `NoSuchKey`, and no redirect is followed. An error that names another key does not count,
  since a proxy can fetch its page from another bucket. A page no longer counts as the value of the identity either
  ([s3-corrupt-reply-revokes-store.md](s3-corrupt-reply-revokes-store.md)).
- **Tests:** `s3::response_of_a_proxy_is_an_unknown_outcome_of_every_operation`, and the reproduction `s3_redirect_answers_probe`.
- **Cost:** None.
