# A client that has not written to a group for an hour fails its append in a failover, with an outcome that stays unknown

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A client that has not written to a group for an hour fails its append in a failover, with an unknown outcome.
- **Cause:** In 0.3.0: the client replaces a producer only after `PRODUCER_EXPIRED`
  (`crates/twinlog-client/src/dispatcher/replies.rs:35,125`). Its first attempt goes to the silent leader and counts as unknown.
  The new leader refuses the second, and `replace_expired_producer` (`dispatcher/producer.rs:105-110`) must then fail the call.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
