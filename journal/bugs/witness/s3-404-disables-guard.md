# One 404 of a proxy turned off the guard for MinIO

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a proxy's 404 at its start, a deposed leader fenced on an emptied store and acknowledged writes.
- **Cause:** Every 404, 409 and 412 of a `PUT` counted as a conflict. The start-up test took that as proof that the store refuses
  a compare-and-swap on an absent key, until the process ended.
- **Fix:** A conflict needs an S3 error code. The test also reads its key afterwards and requires it to be absent, because a write
  that a proxy resends conflicts with itself.
- **Tests:** `s3::response_of_a_proxy_is_an_unknown_outcome_of_every_operation`,
  `s3::conflict_of_a_resent_write_does_not_pass_the_test_of_absent_keys`, and the reproduction `s3_404_disables_guard`.
- **Cost:** One more `GET` at each start.
