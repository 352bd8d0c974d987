# A transfer of an old group starts again at its first byte if the receiver's reboot takes over 30 s

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A transfer starts again at its first byte if its receiver is down for over 30 s and the group is trimmed meanwhile.
- **Cause:** In 0.3.0: the sender's hold on compaction ends 30 s after the link is lost (`HOLD_TICK_COUNT`,
  `crates/twinlog-storage/src/storage/transfer/mod.rs:34`). Any compaction step then changes the ID of the whole compacted prefix,
  and `can_continue` (`transfer/download.rs:25-28`) refuses staged data that ends inside it.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
