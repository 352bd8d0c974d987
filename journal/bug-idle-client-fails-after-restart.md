# After a graceful restart, an idle client's append to a healthy cluster fails with an outcome that stays unknown

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After a graceful restart of a node, an idle client's append to a healthy cluster fails with an unknown outcome.
- **Cause:** In 0.3.0: a node counts as unreachable from its last failed connection until the next one is up, however long ago
  that was (`crates/twinlog-client/src/dispatcher/link.rs:94-110`). So the first call goes to the other replica, with forwarding
  on (`replies.rs:176-183`, `group.rs:213`). `PRODUCER_EXPIRED` for a forwardable attempt counts as unknown (`call.rs:172-175`),
  and `producer.rs:105-110` fails the call.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
