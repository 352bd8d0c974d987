# After a reboot, one flipped bit in the last WAL frame silently returns an older balance

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After a reboot, one flipped bit in the last WAL frame drops an acknowledged write, and reads return the older
  balance.
- **Cause:** In 0.3.0: twinlog-storage/src/wal/reader.rs:149-156 keeps a defective last frame only if the restart marker names it.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
