# Without TLS, one flipped bit in a Raft message undid a fence

- **Found by:** A model tester of pass 1.
- **Symptom:** A CAS follower stored the corrupt entry. Once it led, the fenced replica was elected, and a payment was lost.
- **Cause:** The messages of the CAS service had no checksum.
- **Fix:** Every request and reply begins with a checksum, as a protobuf field that earlier releases ignore. A mismatch ends the
  connection. After one message with a checksum, a connection requires it.
- **Tests:** `every_flipped_bit_ends_the_connection`, `frames_pass_to_and_from_a_release_without_checksums`.
- **Cost:** 9 bytes, one hash and one copy per message. A link is protected once both ends run this release.
