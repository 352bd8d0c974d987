# Retention: what the bugs taught

## Invariants

- A due deletion waits until [a later poll of the store has found the same limits](paused-pair-trims-by-old-limit.md). Retention therefore frees nothing during a witness outage.
- If the store has lost an edit, a node restores the higher limit. [Each limit has its own version](lost-edit-hidden-by-later-limit.md), and [each edit a random ID](returning-node-raises-lowered-limit.md), so that a deliberate reduction stays.
- Only old timestamps prove that records are old. [A lost range has none](retention-trims-lost-range.md), and must not count as expired.
- The preview of a new limit is an upper bound for [every replica's segments](retention-preview-misses-follower.md). [A leader that may be deposed](retention-preview-trusts-old-leader.md) cannot provide it.
- A segment [spans at most a day](segment-spans-weeks.md), because retention trims whole segments.

## Recurring causes

- A node applied a cached limit that the operator had removed, after [a cut](outdated-retention-deletes-records.md) or [a restart](restarted-pair-trims-by-old-limit.md). Each fix covered one case, until one rule replaced them all.
- A metadata version stood in for the policy itself, although [a version can be reused](retention-confirms-reused-version.md).
- A trim freed nothing on a full disk, because [a checkpoint kept the trimmed records](checkpoint-keeps-trimmed-records.md) or [a restart forgot the trim](restart-forgets-trim.md).
- Retention and catch-up interfered with each other. [The expiry of keys restarted a transfer](key-expiry-restarts-transfer.md), and [a backup's cursor blocked a small follower](backup-cursor-blocks-catch-up.md).

## Rejected fixes

- [Trimming by cached limits when a disk is about to fill](filling-disk-trims-by-old-limit.md) lost records, and was removed. An option for it would lose the same records.
- [A lease from the last poll](paused-pair-trims-by-old-limit.md) leaves a window of its own length, and a poll only after a pause misses an isolated pair.
- [Logging no time marks on a full disk](wal-writes-exhaust-reserve.md) saved space, but frequent crashes then stopped retention. An idle group there now logs one mark an hour.
