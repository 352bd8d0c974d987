# A node with slow flushes never suspected a hung peer

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With flushes of 300 ms on the leader and a hung follower, no payment succeeded in 45 s.
- **Cause:** Each own slow flush or pause restarted the peer's stall from zero.
- **Fix:** Own faults excuse their last duration and ten times `disk_stall_timeout`. The payment succeeds after 6 s.
- **Test:** `own_faults_excuse_a_hung_flush_for_a_bounded_time`, and the reproduction of this name.
