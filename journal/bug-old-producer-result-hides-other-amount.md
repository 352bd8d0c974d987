# After an upgrade from format version 1, another amount under a used sequence is reported as applied

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After an upgrade from format version 1, another amount under a used sequence is reported as applied.
- **Cause:** In 0.3.0: twinlog-state-machine/src/request_result.rs:62 accepts any `add` on the same key.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
