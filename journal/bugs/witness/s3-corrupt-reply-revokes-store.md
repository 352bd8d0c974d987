# One corrupt reply made a node revoke an intact store

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After one flipped bit in a reply, a node logged that the store had gone back in time, and no group failed over.
- **Cause:** The undecodable record counted as never written, but came with the current ETag, so the conditional write that tests
  for a rollback succeeded. A valid register could be overwritten in the same way, also in the CAS service.
- **Fix:** A backend returns an invalid value only if the version belongs to those bytes. The client of the CAS service checks the
  hash, and in etcd the value is the version. On S3 the ETag must be the MD5 digest, and the value must be returned again after a
  probe, which excludes a proxy's page. Anything else is an unknown outcome. Merely repeating the read was rejected: a proxy can
  corrupt every reply alike. A record that is really invalid in the store still counts as a lost write.
- **Tests:** `s3::invalid_value_is_returned_only_if_the_store_holds_it`,
  `value_that_does_not_match_its_version_is_an_unknown_outcome`, and the reproduction `s3_corrupt_reply_revokes_store`.
- **Cost:** If an object's ETag is not its digest and its value is invalid, its reads fail until an operator deletes it.
