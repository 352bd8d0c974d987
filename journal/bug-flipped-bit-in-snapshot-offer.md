# One flipped bit in a snapshot's offer trims acknowledged records on the receiver, unnoticed

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One flipped bit in the offer of a snapshot trims acknowledged records on the receiving replica, unnoticed.
- **Cause:** In 0.3.0: twinlog-storage/src/storage/transfer/message.rs:88 adds no checksum to a bulk message. Only a chunk's
  entries have one, and download.rs:55 accepts any state that decodes.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
