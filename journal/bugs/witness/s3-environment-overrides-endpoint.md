# An `AWS_` variable sent S3 requests to another store

- **Cause:** `object_store` prefers `AWS_ENDPOINT_URL_S3` to the endpoint that twinlog set. `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` dropped the bucket from the path, and
  `AWS_S3_EXPRESS` requested sessions from Amazon. By the source of its builder, no other option changes the target.
- **Fix:** With `endpoints`, twinlog sets all three. Without it, the variables apply as before.
- **Tests:** `no_variable_overrides_the_configured_endpoint_or_bucket`, and the script of this name.
