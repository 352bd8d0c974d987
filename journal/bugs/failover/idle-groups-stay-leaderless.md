# In a path MTU black hole, idle groups stay `unavailable`, and the status blames the disks

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Idle groups must regain a leader while one direction of the rack link drops full-size packets (a path MTU black
  hole).
- **Cause:** In 0.3.0: node 1's vote request deposes the leader during its fence. The next election's first entry never commits
  over the link. The peer now flaps, so idle groups need 4.6 s of silence to fence (twinlog-shard/src/peers/suspicion.rs:26).
  The link was replaced each second, and each handshake ended the silence.
- **Fix:** Connections throughout which an entry stays uncommitted count as one lasting failure
  ([reconnects-prevent-failover.md](reconnects-prevent-failover.md)), which reaches the threshold of idle groups.
- **Test:** The reproduction of this name.
