# A rebooted solo leader stamps records 3 days early with a correct clock, or 1 hour late after its clock is corrected

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A solo leader that reboots stamps records early by its downtime although its clock is right, or late after a
  correction.
- **Cause:** In 0.3.0: twinlog-shard/src/time/node_clock.rs:22,82-84,245-251 follows the own clock only up to 2 hours past the
  log, and otherwise continues from the log.
- **Fix:** Replies of the CAS service now have its time, and those of S3 have `Date`. Until its first confirmation, a node stamps with the
  earlier of that and its own clock, unless its logs contradict it. No age depends on it. A store whose clock is behind now makes those
  timestamps early, by the downtime at most.
- **Remains on etcd,** whose replies have no time. There, 3 days of downtime and a clock that is 3 days ahead give the same disk, clock and store.
- **Test:** `rebooted_node_stamps_with_the_time_that_its_clock_and_the_store_have_reached`, and the reproduction of this name.
  `rebooted_solo_leader_on_etcd_stamps_wrong_time` is expected to fail.
