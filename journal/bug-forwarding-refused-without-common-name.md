# A rolling upgrade with TLS fails the forwarded appends of a client without a common name

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** During a rolling upgrade with TLS, a leader of 0.3 refuses appends that a member of 0.2.0 forwards.
- **Cause:** In 0.3.0: twinlog-node/src/grpc/origin.rs:71 takes an empty `writer` for release 0.1. Release 0.2.0 also leaves it
  empty if the certificate has no CN.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
