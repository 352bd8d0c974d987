# A forced recovery applies a payment that was refused with `logged`

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A payment with min_copies=2 and generation=1 that got a `logged` refusal must never be applied.
- **Cause:** In 0.3.0: crates/twinlog-shard/src/calls/release.rs:110. `needs_two_copies` holds only for `Reply::Append`, so the
  refusal of a `min_copies = 2` request is final on one copy. The kept replica then commits its uncommitted tail
  (crates/twinlog-consensus/src/replica/forced_recovery.rs:80).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
