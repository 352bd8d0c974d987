# A proxy's redirect counted as a won compare-and-swap

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A proxy answered the `PUT` of a fence with 303. The leader acknowledged on one copy without a fence, and its peer
  later won the register and returned an old value.
- **Cause:** The HTTP client followed the redirect with a `GET`, and any success with an ETag counted as a write. Static pages
  have an ETag.
- **Fix:** The backend builds its own HTTP client, which follows no redirect. A successful `PUT` must have an empty body, and
  `x-amz-request-id` or the value's MD5 digest as its ETag. Either mark alone would exclude stores: encrypted objects have other
  ETags, and the header is optional for S3-compatible stores. Reading each unproven write back was rejected, because it hides a
  second winner from the race check of `cluster init`. A `DELETE` is checked too.
- **Tests:** `s3::response_of_a_proxy_is_an_unknown_outcome_of_every_operation`,
  `s3::response_with_a_mark_of_the_store_decides_a_write`, and the reproduction `s3_redirect_counts_as_fence`. Only MinIO and
  mocks were run.
- **Cost:** An endpoint that works only through redirects no longer works, nor does a proxy that removes both marks.
