# A rolling upgrade with TLS fails the forwarded appends of a client without a common name

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** During a rolling upgrade with TLS, a leader of 0.3 refuses appends that a member of 0.2.0 forwards.
- **Cause:** In 0.3.0: twinlog-node/src/grpc/origin.rs:71 takes an empty `writer` for release 0.1. Release 0.2.0 also leaves it
  empty if the certificate has no CN.
- **Fix:** None is safe. A member of 0.2.0 forwards such an append, or a removed node of 0.1.0 with the same certificate and host
  forwards one whose idempotency key or headers it has dropped: the leader gets the same user agent and request from both. It
  refuses both, since the second would pay twice. The changelog's upgrade step avoids the refusal.
- **Test:** The reproduction of this name, which is expected to fail.
