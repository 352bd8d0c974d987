# A leader whose client port is unreachable keeps its groups for good, and the metrics call them paired

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A leader whose client port is unreachable keeps its groups, and no node can forward a call to it.
- **Cause:** In 0.3.0: forwarding uses only the client port (twinlog-node/src/grpc/forwarding/stream.rs), and failure detection
  only the peer link (twinlog-shard/src/peers/detector.rs). A follower's failed forwards never reach the leader.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
