# The interval between a node's records grew with its uptime

- **Found by** a model-run test of 0.3.0.
- **Symptom.** Records were 2 s apart after 128 of them, and further apart from then on. A lone survivor that rebooted onto a copy
  from 1.5 s earlier served without 122 acknowledged payments.
- **Cause.** The back-off for unconfirmed stamps counted every stamp, because no confirmation reset its counter.
- **Fix.** A confirmation resets it. Frequent records overtake more register batches, so this landed together with
  [the fix for those](../failover/storm-discards-successful-fences.md).
- **Test.** `interval_between_records_does_not_grow_with_uptime` in the simulator.
- **Cost.** The store gets the documented rate of record writes.
