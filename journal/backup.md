# The backup and its files

Exports under load restored a ledger that did not balance, and without idempotency keys. The targets: 150,000 payments/s at most 30 s behind, and a commit p99 under 10 ms.
The store, the directory writer and the column helpers come from commit 39093ce. The rest was written again, because that archive knew no snapshots, transfers or pruning.

## Choices

| Question | Options | Choice |
|---|---|---|
| Files | One per group is 35 million objects a day. A separate manifest as the commit leaves files that a query counts twice. | One per 500 groups and 10 s, 69,000 a day, committed by its conditional creation. |
| Source | `Consume` has no rejections, renewals or results. | A paged call that returns stored commands. |
| Exactness | Raw commands beside the columns double the size. Columns alone must follow every change of the encoding. | Columns, and the rest of the header with the original checksum. |
| Base | A scan lacks the outbox and idempotency keys. Replaying a compacted log miscounts holds and timers. | The compacted log, and the state that the checkpoint has already encoded. |
| Years of files | A new full backup each month copies the retained history again. | A base each week in its own directory, and `prune`. It includes a small history, or a quiet group would pin the first file. |
| Idle groups | A seal in every round gives an idle cluster files forever. | A seal only after a change somewhere: at most 400 a second at 4,000 groups. |
| A recovery that loses copied entries | Finding the common prefix needs every epoch of the backup. | Copy the group again. |

## What the simulator found

- `prune` deleted a base that the kept time did not use yet, but a later one did. My first guess was a head that names a pruned file. That was a second bug, which no seed had hit.
- A group that was trimmed but not yet compacted offered early snapshots, and compaction then overtook the copy and left a gap behind them.
- After an empty restart on a slow clock, the latest snapshot came from the lost history, and `--once` reported success. Series no longer overlap in time.
- The compacted index of a log's summary can exceed that of its segments. The copier's check of offsets stopped the backup for good.
- A base causes seals, which made the next base due. With a short `--base-interval`, `--once` never ended.
- A follower whose disk cannot take the single-copy entries stays behind, because the cursor forbids the trim that would make them fit. That stays: the operator
  adds space or deletes the cursor. Copying single-copy entries would end it, but a sealed snapshot could then change.

## Measurements

Both are from a busy, shared machine, with `authorizations.toml` reduced to 200,000 accounts and no preload. **The targets are not verified.**

| Offered calls/s | Result |
|---|---|
| 15,000, debug build | At most 12.5 s behind. 37 files with 124 MB for 964,000 records, verified in 0.4 s. |
| 175,000 | The machine was overloaded: 14% of the calls failed without a backup, and 28% with one, which was up to 37 s behind at 124,000 calls/s. One run each. |
