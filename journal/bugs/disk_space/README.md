# Disk space: what the bugs taught

## Invariants

- A trim must be able to free a full disk. That takes space for a manifest, so [no job may use the last of it](download-leaves-no-space-for-manifest.md).
- Every source of log entries checks the free space, including [expiries and seals](hold-expiries-use-space-for-trims.md) and [a takeover from a tail](takeover-from-tail-fills-disk.md).
- Work that does not fit must not block the trims of other groups, whether it is [a merge](dead-row-merge-blocks-trims.md) or [a repair](repair-keeps-reserve-from-trims.md).
- A lack of space does not justify deleting [a possible only copy](full-follower-drops-detached-only-copy.md), or [trimming by unconfirmed limits](witness-outage-fills-disks.md).
- A full node must still [stop serving a superseded generation](full-superseded-pair-keeps-serving.md), although it cannot save the metadata.

## Recurring causes

- Data in the manifest counts several times, through its copies, its successor and the reserve file. [Unapplied entries](full-follower-refuses-snapshot.md) and [outboxes](pending-credits-keep-disks-full.md) thus filled disks that stored little.
- Estimates omitted a part of the cost, such as [the key index and the WAL](restore-accepts-too-small-disks.md), or [other nodes on the same file system](evacuation-fills-shared-disk.md).
- The job that would free space [did not get the reserve file](full-disk-keeps-its-wal.md), or [lost that space before its retry](reserve-regrows-before-retry.md).
- Waits formed a cycle: [a follower needed a trim, the trim a cursor, and the cursor that follower](two-copy-cursor-blocks-catch-up.md).
- The report of a shortage [outlasted its cause](refused-snapshot-disables-tails-after-space-returns.md) or [flapped](disk-full-flag-flaps-during-failing-downloads.md).

## Rejected fixes

- [Delaying all checkpoints until an archive is written](small-archive-blocks-wal-trim.md) kept trimmed records in the WAL, and was undone.
- [Crediting a snapshot with the space that it will free](full-follower-refuses-snapshot.md) let the download use space that was not free yet.
- [Deleting an archive that seems to be a prefix of the kept log](archive-keeps-disk-full.md) is unsafe, because the kept disk may be old.
- [Bounding unflushed appends by the reserve file](unflushed-appends-exceed-reserve.md) was not built, because that file can be smaller than two copies of one append.
