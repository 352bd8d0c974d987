# Scans that cost as much as their result

## Problem

A scan read every record of a group and looked each matching key up in the hashed key index. The same 38,000 accounts took 0.6, 6.5 and 19.6 s
after 0.15, 1.5 and 4.5 million payments, which is over 10 hours at 80 TB. `hold list` and `credits rejected` read as much. A scan of 2 million unique keys read 36 times
its segments, because each key cost a page of the index.

## Options

Only the last was built.

| Design | Assessment |
|---|---|
| Iterate over the key runs | They have a row for each receipt and idempotency key, about 2.3 GB per group. Their rows have no keys, and their order differs between the replicas. |
| Separate runs for accounts, with their keys | Every lookup searches more runs. Salvage, row recovery and the cursor all change. |
| A list of the live offsets | A dormant account costs a block and a sparse index, and a prefix cannot be applied before that read. |
| The counts of the group's state for holds | They answer only for a group without holds. They saturate after a loss, and a wrong 0 would hide a rejected credit. |
| An index that the checkpoint writes | It saves one read of the log. But 1,000 replicas get up to 3,000 more extents per checkpoint, a full disk must reserve them, and old data needs the background path anyway. |
| **Copies of balances and holds in offset order, built in the background** | The commit path, the cursor and the lookups do not change. |

The index only has to contain every live record of its classes. The scan still asks the key index whether a record is the latest, so a stale copy is harmless,
the index can lag or be dropped, and a scan can change between the index and the log at any page, also on the other replica.

- **Three lists**, because the open holds of a card business outnumber the accounts, and the rejected credits must be listed among those.
- **Balances are recognized by their value.** "Does not expire" would copy a whole store of documents. So the index must tell when a prefix can match a record that it omits. It keeps
  16 prefixes with their offsets. Merging the two with the longest common start was wrong: 16 IDs after `p` kept their entries, and `acquirer/` and `accounting/` became `ac`, which covers `account/`.
  The score now adds the number of continuations. Where the prefixes cannot help, as for a trial balance without a prefix, `only_balances` does.
- **Merges do not read the key index.** That would take about 2.5 µs per copied record. A table of hashes takes a 32nd of the budget, in several passes if needed.
  A balance that another kind of value replaces therefore stays in its list.
- **A scan of the log remembers the rows of each index page that it reads**, as one bit per offset and run. A stored bitmap would cost every merge, and a pass over the runs before the first page would not fit into a call.

## Measurements

On a busy machine, one run each, with a cold page cache:

| | Before | After |
|---|---|---|
| 38,000 accounts after 0.15, 1.5 and 4.5 million payments | 0.6, 6.5 and 19.6 s | 0.50, 0.66 and 0.40 s |
| `credits rejected` beside 400 MB of records | Reads 412 MB | Reads 1 MB |
| A scan of 2 million unique keys in 204 MB | Reads 7,293 MB | Reads 595 MB |

On a quiet machine with 32 cores and one disk, two nodes took payments with a receipt of 200 bytes to 500,000 accounts. With 32 groups and a cold cache, in one run, 2 s after a saturating fill:

| Payments | Segments per node | Trial balance | `hold list` | Not yet indexed, per node |
|---|---|---|---|---|
| 1.4 million | 0.4 GB | 0.94 s | 0.13 s | 0.12 GB |
| 14 million | 4.5 GB | 3.4 s | 0.23 s | 0.31 GB |

The larger one took 1.1 and 1.5 s on restored clusters of 8 nodes with a warm cache. Which part of the growth is the lag, and which the cold lookups, was not separated.

**The cost misses its target of 3% at saturation.** These are three alternating runs of 3.3 million payments on 13 groups, with the building of the index switched off and on:

| | Off | On |
|---|---|---|
| Payments/s | 187,000, 227,000, 224,000 | 191,000, 196,000, 201,000 |
| CPU seconds of both nodes | 69.5, 58.4, 59.6 | 74.0, 68.4, 68.1 |
| p99 in ms at 20,000/s, from 2 s after the fill | 4.2, 4.2, 4.2 | 6.7, 6.4, 7.6 |
| The same beside continuous trial balances | 7.1, 7.1, 7.7 | 8.1, 7.6, 7.7 |

The medians differ by 12% of the rate and 15% of the CPU time, which is 1.3 µs per payment and node. No code on the shard's thread has changed, and the work is on the background thread.
The index was still catching up during the third row, so its steady p99 is unknown. At the design size a node has 500 writes/s, for which that is under 0.1% of a core.

A step of 16 MiB has about 50,000 payments for 38,000 accounts, so it copies over half of the balances, and a merge follows every few steps. Next: larger steps while a node is busy,
building it from the checkpoint's entries, and a class of the scheduler that has only the spare rate. The gain of the short pages was not measured by itself.

## Past balances

A copy keeps its header and its attributes, so a scan returns each balance with its logical time, `delta` and `previous_offset`. The state at a time T is thus a scan, and then
a `Read` from the offset of T: the first later `add` of a key has its balance at T as `value - delta`, and a closed hold repeats its amount. That costs the accounts and the changes since T,
and needs no old version in the index. Only a key whose first later record is a put needs `History`.

## What failed

- The index made two nearly full disks fail to pair in 40 of 96 simulated runs, against 9 without it. Dropping it on a full disk did not help, because it was built again between the full phases.
  It now grows only while twice `min_free_disk_mb` is free, which gives 13 of 96. The failures without it are a known open bug.
- Release 0.6 rejects a request with an unknown field, so the client sends `only_balances` only from format version 7.
- Its jobs changed the random draws of the simulator. Eight scripts had assumed that the leader detects a rack cut before its follower, and now keep the follower from the witness until then.
  One had assumed that a lost range has a live key.

## Where features meet

| Feature | Effect | Test |
|---|---|---|
| Failover | The cursor has only offsets, and the other replica has its own index. | The simulator's scans |
| One copy with a tail | A tail has no index. A replica that takes its entries checkpoints them as usual. | |
| Move or rebuild | The receiver builds its own, and keeps it with its prefix. Until then its scans are slower. | `receiver_of_segments_builds_…` |
| Forced recovery and repair | A replaced log has a new layout. Entries that return after a loss drop the index. | `balance_that_returns_after_its_loss_is_scanned` |
| Backup and restore | A backup does not read it, and restored entries are checkpointed like any. | The restore tests take snapshots. |
| Retention | Copies outlive a trim, as their records do. A compaction that drops tombstones which the index has not seen drops it. | `scans_of_a_ledger_read_little_…` |
| Full disk | See above. | `capacity::` |
| Access lists | The node filters the same pages. A cursor can show the offset of a hidden key that shares one of the 16 prefixes, and offsets are not secret. | `api::access` |
| Wrong clock | It uses no time. | |
| Rolling upgrade | Nothing is written below format version 7. | `data_of_version_6_gets_its_scan_index_…` |
