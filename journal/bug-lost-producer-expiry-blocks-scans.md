# A lost producer expiry counts as a lost key, so scans and exports fail for good

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A lost expiry of a producer counts as a lost key at offset 0, so scans fail for good although no key is lost.
- **Cause:** In 0.3.0: an expiry's row is `Record { offset: 0 }` (twinlog-state-machine/src/index.rs:71), and nothing supersedes
  it. `find_lost_keys` (disk/losses/mod.rs:204) and `is_obsolete` (line 354) take it for a live key of the range that contains
  offset 0.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
