# One flipped bit in a snapshot's offer trimmed acknowledged records on the receiver

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Without TLS, a start offset of 0 became 64 in transit. The group was `paired`, and one replica lacked 64 records.
- **Cause:** Only the entries of a chunk had a checksum, and the receiver accepted any state that decoded.
- **Fix:** From format version 4, a checksum follows the header of every transfer and repair message. A mismatch closes the
  connection. No single flipped bit turns version 4 into a supported version without the checksum.
- **Tests:** `every_flipped_bit_of_a_header_is_refused`, and the reproduction `flipped_bit_in_snapshot_offer`.
- **Cost:** 4 bytes per message. Until `finalize-upgrade`, only TLS protects these messages.
