# In a path MTU black hole, idle groups stay `unavailable`, and the status blames the disks

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Idle groups must regain a leader while one direction of the rack link drops full-size packets (a path MTU black
  hole).
- **Cause:** In 0.3.0: node 1's vote request deposes the leader during its fence. The next election's first entry never commits
  over the link. The peer now flaps, so idle groups need 4.6 s of silence to fence (twinlog-shard/src/peers/suspicion.rs:26).
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
