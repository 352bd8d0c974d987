# A resumed import takes another writer's equal record for its own batch, and reports a line that it never appended

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A piped import is killed while its second line has an unknown outcome. That line is never applied.
- **Cause:** In 0.3.0: crates/twinlog/src/commands/data/import/appender.rs:198-217 matches by key, value, tombstone and headers
  only. It ignores `expires`, `delta`, `writer`, the timestamp and append boundaries, so it also matches a part of another append,
  or an `add` with the same resulting balance.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
