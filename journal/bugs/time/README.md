# Clocks and time: what the bugs taught

## Invariants

- Only measured time ages a hold, an idempotency key or a record. The leader [logs whatever its monotonic clock does not account for as a step](clock-correction-expires-holds-early.md), which moves deadlines and ages.
- Timestamps never decrease, so deadlines cannot use them. After clocks that were ahead, [they stood still](future-timestamps-stop-expiry.md) for the length of the jump.
- Uncertainty extends a hold instead of shortening it. A successor's bound on the elapsed time [respects the lowest estimate of any peer](failover-between-clocks-expires-holds.md).
- Each time mark [has the margin of the setting that confirmed it](lowered-clock-offset-expires-key-early.md), because that setting can change.
- A node that cannot tell a long downtime from a wrong clock [refuses new appends](etcd-without-http-stamps-early.md).

## Recurring causes

- [A step](restart-after-clock-step-expires-holds.md) or [a confirmed time](confirmed-time-is-saved-late.md) was only in memory when the node restarted.
- A delay counted as a step of the clock, whether it was [a late start of a measurement](handover-extends-holds-after-old-step.md) or [a pause between the reads of two clocks](failover-to-slower-clock-fails-check.md).
- One node's wrong clock was trusted, for [deadlines](one-slow-clock-expires-holds-early.md) and for [the claim of a rack cut](wrong-clock-voids-takeover-claim.md).
- A search by time met entries without a record's timestamp, in [a lost range](time-read-reports-lost-records-as-trimmed.md) or [a restored group](restored-group-misplaces-time-ranges.md).
- Commands parsed times separately, and [ignored a UTC offset](time-zone-offset-is-ignored.md) or [accepted an ambiguous unit](prune-takes-m-as-minutes.md).

## Rejected fixes

- [Following the latest plausible clock](one-slow-clock-expires-holds-early.md) would let one fast clock expire the open holds.
- [A constant offset between the clock and the time of holds](future-timestamps-stop-expiry.md) would leave `deadline_ms` permanently wrong by the jump.
- [A constant upper limit on logical times](high-logical-time-blocks-snapshots.md) fails because a seal at the limit leaves its group above it, where no other group can follow.
- [Waiting for the renewal of a claim](wrong-clock-voids-takeover-claim.md) would delay every cut after one that the other rack has won.
