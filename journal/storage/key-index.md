# The key index

## Problem

A node maps 20 million to a billion keys to their latest records, in bounded memory. The index must install atomically
with a snapshot, survive a crash consistently with the segments, not disturb WAL flushes, and run in the simulator.

## Options

The design suggested fjall. The decision against it was made on the other requirements, and the measurement came
afterwards, as a check. fjall 3.1 with default options got one sorted batch per checkpoint (commit `1da128b`, directory
`journal/experiments`). Ours is `storage_bench scale` with 13 groups. Each is one run on a busy machine, so only the
sizes are reliable.

| | fjall, 2 million keys | fjall, 20 million | Ours, 2 million | Ours, 21 million |
|---|---|---|---|---|
| Bytes per key on disk | 21.8 | 28.2 | 32.9 (a third of the writes were updates) | 24.0 |
| Bytes written per key | 73 | 129 | Not separated | Not separated |
| Peak memory | 184 MB | 340 MB | Under 1 KB per group for the runs | The same |
| Opening | 0.86 s | 0.91 s | 0.22 s, with the WAL | 0.17 s, with the WAL |
| Uncached lookup | 0.08 ms mean | 0.76 ms mean | 0.42 ms median, with the value | 0.16 ms median, with the value |

The two columns of ours differ in more than size: only the later run wrote through the page cache.

fjall is competitive in size and speed. But it would take a third of the memory budget and half of the restart time. It
has its own journal, threads and unpaced compaction, and the simulator could not crash it.

## Choice

Format version 2 adds filters and a page index to this design: see `key-filters.md`.

Sorted runs of fixed 24-byte rows for each group, in the same files and manifest as the segments.

- Keys are replaced by a 128-bit hash, so rows are uniform and a lookup interpolates to its page. No block index and no
  Bloom filter is in memory. The price is one to three page reads in every run for an absent key.
- The hash is SipHash under a secret, not XXH3: a client that constructed a collision would read another account's balance.
- The memtable is the write-back cache. Its keys are indexed only when the group gets a lookup, or 2,048 entries are
  waiting. Plain appends to small groups and their followers never hash a key on the shard's thread.
