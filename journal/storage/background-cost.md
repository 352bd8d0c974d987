# The cost of checkpoints and merges

## Problem

In 0.2.0 the background threads took 25 to 28% of a node's CPU time, and `authorizations.toml` wrote 2,490 bytes per
payment. A profile of `peak-payments.toml` showed waiting for memory, not computing: 7% of the node in the key cache, and
2.5% at the first touch of each command.

## Method

`storage_bench --dir DIR background` runs one node's share of `authorizations.toml` on virtual time: 1,000 replicas and
7 million payments of 340 bytes. The figures are per payment and replica, on tmpfs, on a machine that was busy with builds.
The bytes vary by 2% between runs, and the times by 20%.

The roofline is the entry and its three rows, about 420 bytes. Three SipHash calls, two copies, a checksum and the kernel's copy
should take about 0.5 µs.

## The checkpoint

Each row adds one change. Three alternating runs of 2 million payments.

| Change | Checkpoint job, ns |
|---|---|
| 0.2.0's code | 2,278, 2,252, 1,968 |
| The key cache has buckets of one cache line, prefetches for 32 rows, and does not search its index at an eviction | 2,217, 1,781, 1,761 |
| One counting pass sorts the rows, whose hashes are uniform | 1,550, 1,654, 1,586 |
| 32 commands are prefetched at a time | 1,163, 1,211, 987 |
| One parse yields the rows and the summary, and all groups share a buffer | 1,015, 979, 1,017 |

- Keeping the rows from the append would avoid the last parse. It was not built, because it moves three hashes to the shard's
  thread on a follower, which otherwise hashes nothing. What looked like parsing was a cache miss.
- The first new cache had a header of 24 bytes, which rounded a balance up to 52 and failed the test of its capacity. It
  now omits the two bytes of the hash that select the bucket.
- Huge pages for the whole heap gained nothing in `shard_bench`: 4.9 and 5.9 µs on the leader, against 4.9 and 5.3.
- On a real disk, a quarter of the background time is the kernel clearing new pages for the page cache. Direct I/O would avoid
  most of it, but a catch-up would then read recent segments from a disk that it already saturates. Not timed.

## Merges and the manifest

One run of 7 million payments each.

| Change | Bytes | Merges, ns | All jobs, ns | Segments | Key runs |
|---|---|---|---|---|---|
| 0.2.0's code | 861 | 1,292 | 4,267 | | |
| The checkpoint above | 879 | 1,079 | 2,547 | | |
| The manifest is an edit of a base | 857 | 1,035 | 2,562 | 22,064 | 4,018 |
| Runs under 1 MiB merge 12 at a time, not 4 | 735 | 672 | 2,177 | 24,335 | 8,003 |
| Segments merge at 100 to 199, not 32 to 63, and none of 1 MiB | 509 | 306 | 1,855 | 63,805 | 8,996 |

**The last row is partly a deferral.** The run ends before the first merge of segments. With 1,000 replicas each record is
still written a third time, once: a run with four times as many checkpoints (250 replicas, 16 MB each) wrote 789 bytes.
Before, a merged segment of 1.7 MB was merged again.
With 13 replicas a checkpoint writes segments of about 2.7 MB, so those records are written twice and no more (533 bytes).

The edits gain little by themselves. They make the last row affordable: 64,000 segments would be 7.7 MB in every manifest.

| Option for the manifest | Result |
|---|---|
| A chain of edits | The fewest bytes, but any of many files can be lost, and a torn edit must be told from damage. Not built. |
| A denser encoding | By estimate a third of the size, which still grows with the data. Not built. |
| A base and one cumulative edit (chosen) | Grows with the square root of the segment count. One rename still commits, so recovery has no new state. |

More runs cost the leader one more filter block each, and 0.1% of false positives. So the filter of a small run is now next
to its location, which removes one of its three cache misses.

Publishing the manifests that only free files a quarter as often gave 512 bytes and 1,303 ns, on a quieter machine.
Checkpoints of 125 MB gave 486 bytes and no less time, which is not worth twice the memory and restart time.

## On a cluster

One run of all 150 s of `authorizations.toml` at commit `644e495`, on 32 cores that ran nothing else: p99 7.3 ms, between 5.1
and 10.0 in each second, with no rise over time. A payment wrote 2,174 bytes: 1,156 in the background and 1,020 to the two WALs.
Its entries are about 740 of the latter. The rest is the last page that each of 1.5 million flushes pads and writes again.
