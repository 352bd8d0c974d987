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

The first two are from a busy, shared machine, with `authorizations.toml` reduced to 200,000 accounts and no preload.

| Offered calls/s | Result |
|---|---|
| 15,000, debug build | At most 12.5 s behind. 37 files with 124 MB for 964,000 records, verified in 0.4 s. |
| 175,000 | The machine was overloaded: 14% of the calls failed without a backup, and 28% with one, which was up to 37 s behind at 124,000 calls/s. One run each. |

### On a quiet machine

Commit d49d324d without LTO, 32 cores, `authorizations.toml` (150,500 payments/s and 24,500 reads/s) with 500,000 preloaded payments instead of 5 million, for 35 s.
The destination was a directory on the same machine. The runs alternated with runs of 19 s without a backup, which had a rack cut, so their healthy phase is the baseline.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Payment p99 with the backup, ms | 9.4 | 6.9 | 7.1 |
| Healthy p99 without it, ms | 6.8 | 7.2 | 6.1 |
| Seconds of 35 with a p99 of 10 ms or more (the highest p99) | 5 (12.7) | 0 (8.3) | 1 (10.6) |
| Maximum lag, s | 14.0 | 13.0 | 14.0 |
| CPU steal with the backup, % | 1.2 | 0.0 | 0.1 |

All three meet both targets, without a failed call or a violation. The lag is what the backup process reports, and stayed near 12 s. `backup verify` accepted each backup, 21 million records in 1.7 GB, in 4 to 5 s.
Not measured: the full 150 s and preload, S3 at this rate, and a base or a fault during the backup. In runs 2 and 3 the p99 of a second rose by about 1 ms over the run, and the baseline is too short to attribute that.

## Fuzzing

The target `backup_file` recomputes the checksum of its input. In about a minute it found one panic, which is not fixed: a subtraction overflows in the delta decoder of parquet 60.3.0
(`encodings/decoding.rs:746`) if a page declares no values. That needs overflow checks, which release builds lack, and a file that was changed together with its checksum.

## Mutations

The simulator's backup tests catch `backup-cursor-does-not-hold-retention`. `backup-continues-a-lost-history` survived the random seeds, in which the comparison of indexes hides that of epochs.
`log_that_has_outgrown_the_lost_entries_does_not_continue_their_series` catches it.
