# An unchanged export is refused if one append is at the size limit and has a balance change

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** An append of exactly 2 MiB has a balance change. Its group is exported, and imported into an empty group.
- **Cause:** In 0.3.0: crates/twinlog-proto/src/validation.rs:78 counts an `add` as 0 value bytes, but the export has its balance
  as a value, which import/input.rs:167 counts.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
