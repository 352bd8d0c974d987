# Replicas that are damaged in different blocks never repair each other if an index page is damaged too

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Two replicas that are damaged in different blocks never repair each other if their key indexes are damaged too.
- **Cause:** In 0.3.0: twinlog-storage/src/storage/transfer/loss_search.rs:131-136 falls back to `WholePrefix`, which a source
  with any loss refuses (transfer/sender.rs:249).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
