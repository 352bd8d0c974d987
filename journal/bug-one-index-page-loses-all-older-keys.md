# One corrupt page of a small key run makes every older key count as lost, not about 200

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One corrupt page of a small key run, beside one corrupt block, makes every older key of the group count as lost.
- **Cause:** In 0.3.0: crates/twinlog-storage/src/disk/key_run/mod.rs:101-116 returns the hash interval of the page, which is 1/N
  of all hashes in a run of N pages. disk/losses/salvage.rs:144 and losses/mod.rs:97 apply it to the keys of every run. Each
  checkpoint writes a new run, so small runs are common.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
