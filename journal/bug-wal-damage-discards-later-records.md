# One corrupt WAL record on each replica, at different offsets, loses all later records

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One corrupt WAL record on each replica, at different offsets, loses all later records, which are intact on both.
- **Cause:** In 0.3.0: twinlog-storage/src/recovery.rs:195 skips every later `Append` of a damaged group. Both replicas are then
  old (line 86), so none can lead or refill the other.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
