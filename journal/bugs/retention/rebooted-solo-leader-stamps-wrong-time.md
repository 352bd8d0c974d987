# A rebooted solo leader stamps records 3 days early with a correct clock, or 1 hour late after its clock is corrected

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A solo leader that reboots stamps records early by its downtime although its clock is right, or late after a
  correction.
- **Cause:** In 0.3.0: twinlog-shard/src/time/node_clock.rs:22,82-84,245-251 follows the own clock only up to 2 hours past the
  log, and otherwise continues from the log.
- **Fix:** Replies of the CAS service now have its time, and those of S3 have `Date`. Until its first confirmation, a node stamps with the
  earlier of that and its own clock, unless its logs contradict it. No age depends on it. A store whose clock is behind now makes those
  timestamps early, by the downtime at most.
- **Test:** `rebooted_node_stamps_with_the_time_that_its_clock_and_the_store_have_reached`, and the reproduction of this name.
  [etcd](rebooted-solo-leader-on-etcd-stamps-wrong-time.md) followed in pass 3.
