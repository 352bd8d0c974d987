# Tails and holders: what the bugs taught

A tail is the copy of a survivor's new entries that a third node, its holder, keeps while the peer is away.

## Invariants

- A holder [keeps the entries that it has protected](tail-gives-up-protected-entries.md) until another node has them. It [trims only for a leader that it hears](holder-trims-only-copy.md).
- A later generation does not justify deleting a tail. One that the recovery has not appended [stays as an archive](returning-holder-deletes-only-copy.md).
- A tail protects writes only together with the log that it continues, so [the removal of the peer ends that protection](tail-protected-after-peer-removal.md).
- A survivor that has crashed [cannot resume without its holder](restarted-survivor-waits-for-holder.md), because only the holder distinguishes it from a restored image.
- A connected pair must be able to leave its tail without the witness, after [a seal](sealed-tail-blocks-rejoin-without-witness.md) or [a failed fence](failed-fence-binds-pair-to-witness.md).

## Recurring causes

- A silent node counted as holding nothing, in [`remove-node`](remove-node-drops-silent-holder.md) and in [a forced recovery](recovery-omits-stopped-former-holder.md).
- Code for replicas omitted tails, as [the file check](missing-tail-file-is-not-detected.md) and [the repair](salvage-ignores-intact-tail.md) did.
- Cached knowledge of a holder became stale, in [a fenced peer](fenced-peer-misses-new-holder.md) and in [the status](plan-promises-recovery-from-lost-tail.md).
- A step depended on a further call, so an idle group never [regained a holder](idle-leader-never-regains-holder.md) or [told it of a commit](idle-tail-misses-commit-after-slow-fence.md).
- A change of holder needed [budget that the new one lacked](tail-moves-to-holder-without-budget.md), or [entries that were compacted](short-cut-beside-dead-node-stops-credits.md).

## Rejected fixes

- [Fencing an epoch without a holder at a graceful stop](restarted-survivor-waits-for-holder.md) would leave the peer unable to take over.
- [Naming the earlier holder in the register](tail-gives-up-protected-entries.md) fails because a backfill ends without a register write.
- [Polling the register throughout a rack cut](fenced-peer-misses-new-holder.md) costs a read for every group, and allows no takeover.
- [Skipping a tail after seconds of read errors](short-read-error-discards-tail.md) lost protected payments, and was removed.
