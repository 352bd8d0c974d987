# Subscriptions that catch up over a limited link deliver nothing, and block that client's appends

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One Python client subscribes to each of 200 groups, which have 1 MB each, over a link of 16 Mbit/s.
- **Cause:** In 0.3.0: a node queues up to 32 MiB of replies per stream, which takes longer than the read's 6 s. The client drops
  each late reply (crates/twinlog-client/src/dispatcher/replies.rs:77) and asks again at once (subscription.rs:78), so the queue
  never drains. Waiting reads are outside the congestion window (dispatcher/call.rs:29).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
