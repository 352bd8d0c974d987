# The Rust client wrote to another cluster at a replaced node's address

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After `replace-node`, a second cluster got the old address. Three of an idle client's eight acknowledged deposits
  went there.
- **Cause:** The client trusted the address, and refreshed its metadata only after an error.
- **Fix:** It compares the identity in the response headers of `Batch` before it sends a call. From an older node it requests the
  metadata instead. A mismatch fails the connection and starts a refresh, which skips other clusters. `connect` had the same
  mistake, since it adopted the first answer. Now metadata that lists at most half of the endpoints is compared with that of an
  unlisted endpoint. The cluster that lists most endpoints wins, and otherwise a difference is an error. If only reassigned
  endpoints answer, a new client cannot tell.
- **Tests:** `client_sends_only_within_its_cluster`, which failed before,
  `connect_does_not_adopt_the_cluster_of_a_reassigned_endpoint`, and the script `client_writes_to_other_cluster`.
- **Cost:** If the endpoints are other names than those in the metadata, `connect` makes a second request, and waits up to 1 s for
  it.
