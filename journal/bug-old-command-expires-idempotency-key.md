# During the upgrade, one command of 0.1.0 makes a leader of 0.2.0 forget idempotency keys for good

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** During an upgrade, a command of release 0.1.0 makes a leader of release 0.2.0 forget an idempotency key inside its
  window.
- **Cause:** In 0.3.0: the old command sends its metadata to every node. Node 1 restores the window in the store
  (twinlog-node/src/metadata.rs:174-186), but node 0 polls only every 10 s, and expires keys every 5 s.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
