# Corruption: what the bugs taught

## Invariants

- An I/O error is not corruption. A salvage gives up an unreadable block [only after repeated failures between successful reads](transient-read-errors.md).
- A loss is final only once every possible source has answered, [including former replicas](silent-former-replica-makes-loss-final.md).
- A repair counts only once it is durable. Until then the replica [stays damaged](repair-reported-before-durable.md), and [its source may not be removed](removal-before-fill-is-durable.md).
- A replica with known corruption is no second copy, [for a repeated write](repeat-reports-damaged-second-copy.md) or [for a seal](seal-counts-corrupt-replica.md).
- A checksum must also cover the position of its bytes, because [a misdirected write](misplaced-small-key-run.md) is otherwise valid.
- A log [cannot continue after a destroyed entry](unique-wal-damage-archives-later-records.md), since that entry may have written any key. The WAL therefore has each page twice, and tails have parity.

## Recurring causes

- A finding of damage was lost at [a restart](restart-forgets-damage.md) or at [the installation of a snapshot](snapshot-forgets-damage.md).
- Cleanup deleted the last intact copy, which was in [orphaned files](orphans-deleted-beside-lost-range.md) or in [the entries behind a WAL gap](refill-drops-detached-only-copy.md).
- Unreadable data counted as absent, which [applied a credit twice](lost-channel-records.md) or [revived an older value](fill-revives-older-value.md).
- One small damaged structure invalidated much intact data, as [an index page](one-index-page-loses-all-older-keys.md) and [a WAL record without an entry](corrupt-log-end-loses-later-records.md) did.
- A repair required an undamaged source, so two damaged replicas [never combined their intact parts](damaged-replicas-never-combine.md).

## Rejected fixes

- [Never salvaging after an I/O error](transient-read-errors.md) would let one bad sector keep a group on one copy.
- [Treating an unreadable WAL page as corrupt at the start](bad-sector-prevents-start.md) would let a transient error make a lone survivor's disk count as old.
- [Correcting a bit with the CRC](corrupt-log-end-loses-later-records.md) would pass the tests, but disks lose whole sectors.
- [Deriving a damaged key run from its neighbors](bad-sector-in-small-run-fails-older-keys.md) could return a stale value, because the order of runs does not bound their entries.
