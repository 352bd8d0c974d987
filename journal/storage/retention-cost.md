# The cost of retention

## Problem

Ten minutes of long-retention.toml had a p99 of 28 ms. A block trace showed 290 MB/s of background writes and 220 MB/s of
discards beside 100 MB/s of WAL, on a disk with one queue. Logging the input of each rewrite by kind
gave the first column. Both columns are sums over 8 nodes at 150,000 writes/s with `--retention-age 60s`, one run each.

| Input (MB/s), 100 to 120 s into the run | Before | After | Cause, and change |
|---|---|---|---|
| Compactions that cover the retained records | 147 | 57, and 43 a minute later | One was due when half as many records had been trimmed as were retained, which was nearly every time. Now the retained records must have grown by half, or eight times as many must have been trimmed. |
| Other compactions, which write little | 0 | 68 | |
| Moves out of sparse files | 44 | 2 | Retention visits the groups over 5 s, so each file was half empty for a moment. A file must now stay sparse for 8 s. |
| Segment merges, in their worst 20 s | 225 | 33 | All groups reached 32 segments at the same checkpoint. The threshold now varies by group from 32 to 63. |
| Manifests (written, from the block trace) | 65 | about 25, computed | 3.7 MB after every batch of rewrites. One that frees no WAL file now gets a sixteenth of that rate. |

Background writes fell from 230 MB/s over 137 s to 160 MB/s over 177 s, of which checkpoints are 110. The directories held 15 GB before
and 11 GB after, so compaction had apparently been falling behind. The effect of each change on p99 was not measured by itself.

## Wrong first version

The first rule counted only records that earlier passes had retained, and ran only with a new trim. A group whose keys were
all deleted and trimmed then kept them until its next trim, which `deleted_keys_and_their_tombstones_leave_the_disk` caught.
A full pass can now follow a partial one at once. The table was measured before that correction, with a growth of 100%
instead of 50% as the threshold.

## Not built

Overwriting unused data files instead of deleting them would avoid the discards. But a read that still has an older
layout could then find a valid index page of another run at its position, where today it finds the end of the file.

## Result

Together with `tail-latency.md`, the ten minutes have a p99 of 6.8 ms, and 19 instead of 549 seconds above 10 ms.
