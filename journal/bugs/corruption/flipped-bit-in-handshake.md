# One flipped bit in a peer handshake halts the followers of the receiving node

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One flipped bit in the handshake of a peer connection halts the followers on the receiving node.
- **Cause:** In 0.3.0: twinlog-node/src/peer/handshake.rs:67 sends the identity without a checksum, and every later frame is
  attributed to it (twinlog-consensus/src/defect.rs:16).
- **Fix:** From format version 4 on, the hello ends with a checksum. The length prefix of a frame was the only other unchecked
  field: a flipped bit there could block the link until megabytes of heartbeats had arrived. Its upper five bits now check the
  length. The two later handshake bytes were already compared with constants. A signal in the hello's unused reply byte would have
  worked at version 3, but a flip of the connection kind would have hidden it.
- **Tests:** `hello_with_any_flipped_bit_is_refused`, `no_flipped_bit_in_a_length_prefix_blocks_the_link`, and the reproduction of this name.
- **Cost:** A format change, which protects only after `finalize-upgrade`.
