# One flipped bit in a peer handshake halts the followers of the receiving node

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One flipped bit in the handshake of a peer connection halts the followers on the receiving node.
- **Cause:** In 0.3.0: twinlog-node/src/peer/handshake.rs:67 sends the identity without a checksum, and every later frame is
  attributed to it (twinlog-consensus/src/defect.rs:16).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
