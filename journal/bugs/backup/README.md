# Backup and restore: what the bugs taught

## Invariants

- A snapshot contains no change from after its time. A [seal therefore precedes every command without a logical time](early-snapshot-includes-later-state.md), and the backup [withdraws the times that it cannot prove](restore-until-omits-payments-after-clock-jump.md).
- A snapshot never [mixes a history that a forced recovery has lost with later records](backup-snapshot-mixes-histories.md).
- The backup's cursor holds entries as well as records, because [cursor commits, rejections](compaction-drops-cursor-and-rejection-from-backup.md) and [recovery marks](compaction-drops-recovery-mark-from-backup.md) have no offset.
- A corrupt file [costs only the snapshots that need it](one-corrupt-file-blocks-all-snapshots.md), and a restore never selects an older snapshot silently.
- The outage before a restore does not age [idempotency keys](late-restore-forgets-idempotency-keys.md) or [holds](restore-waits-while-opened-holds-expire.md).

## Recurring causes

- No step of a restore is atomic across groups. [Credits](credit-unlocks-recovered-restore-target.md) and [retention](restore-trims-records-before-repair.md) started in the open groups before the restore had ended.
- The copier inferred jumps of the clocks from the log, where a restart looks like a jump. Its rules [withdrew valid times](restart-withdraws-snapshots-of-slow-backup-host.md) or [missed a jump](restart-hides-clock-jump.md).
- Commands reported success after checking less than a restore needs. That happened to [`run`](backup-run-claims-unrestorable-snapshot.md) and to [`verify`](verify-accepts-snapshot-that-restore-rejects.md).
- The backup missed state outside the logs, such as [retention limits and access lists](backup-omits-changed-settings.md).

## Rejected fixes

- [Sealing an idle cluster](restore-rejects-time-after-last-write.md) would add an entry to every group and a file to every partition in each round.
- [Replacing a corrupt last file](corrupt-last-file-stops-backup-run.md) would let two copiers delete each other's replacement.
- [Counting the outage from the snapshot's logical time](restore-extends-hold.md) would let a wrong clock in any other group expire holds early.
- [Keeping every complete time after a recovery](recovery-withdraws-restorable-times.md) would mix both histories permanently, because the metadata shows a recovery late.
- [Deleting object versions in `prune`](prune-keeps-files-in-versioned-bucket.md) would defeat the versioning with which an operator undoes a mistaken deletion.
