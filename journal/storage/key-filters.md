# Filters, inline balances and the key cache

## Problem

A payment looks up a new idempotency key and a balance. With the index of `key-index.md`, the first cost one to three page
reads in every run, and the second two more in a segment. Each read opened a file, four threads did them all, and the test
machine's disk has a read-ahead of 8 MB. Shortened copies of the workloads, on a machine that was busy with builds:

| Workload | File reads per operation | Result |
|---|---|---|
| authorizations, 3 million accounts | 6.5 | 32,000 of 175,000 operations/s succeed |
| authorizations-large-groups, 2 million payments | 10.0 | p99 1,573 ms |

## Roofline

The disk does 150,000 reads/s for all nodes together, on the queue that the WAL flushes use too. Ten reads per payment allow
15,000 payments/s. The minimum is no read for the idempotency key and one for a balance that is not cached. That alone would
fill the disk at 150,000 payments/s, so most balances must be cached. A node of authorizations.toml has 2.5 million accounts and
125 MB of cache, and an entry of 160 bytes plus its record held a quarter of them.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| The filter | A split block Bloom filter: one cache miss per run, which takes 330 ns here | A binary fuse filter has 0.4% false positives at 9 bits, but three misses. Not built. |
| False positives add up | 16 bits per key in runs of one partition, which are most runs and few rows | More merging, which costs writes |
| Paging | A fixed division, smallest runs first. A lookup without a filter reads the page itself. | An LRU cache of filter pages. Hashes are uniform, so nothing is hot, and fetching a filter costs the read that it would save. |
| The page of a key | 4 bytes per page in memory, with interpolation as the fallback | Pages addressed by hash, which need the size of a merged run in advance |
| A balance | The record is in its row, in the encoding of a command | Only the number. A get returns the timestamp, the writer and the delta too. |
| Filling the cache | The checkpoint job does it, on followers too. The shard uses `try_lock`. | On the shard at each commit: a follower would pay cache misses for keys that nobody asks it for. |

## Gains

The format, the cache and the lane of lookups were built in one step, so their latencies were not measured separately. Counts
separate them. `storage_bench payments` with 140 million keys and no cached balance:

| In memory | Reads per payment |
|---|---|
| Page indexes as far as 1.9 MB reach, and no filter | 8.26 |
| All page indexes, and 9, 37 and 75 of 178 MB | 4.14, 2.60, 1.88 |
| All filters | 1.06 |

Without the inline record, each row would have two reads more. On whole clusters, one run each:

| Change | Workload | Before | After |
|---|---|---|---|
| All of the above, with a cache of 58 bytes per balance | large groups, a tenth of the preload | 10.0 reads (on the smaller copy) | 0.70 reads, p99 3.3 ms |
| The cache gets the memory that filters leave, and a merge reads a small segment once | authorizations | 0.22 reads | 0.047 reads |
| A hash table as the overlay, the entry's index in the key table, prefetches | One account | p99 430 ms | p99 501 ms: no gain shown, although `memcmp` and the binary search, 11% together, left the profile |
| An append that waits for its predecessor requests its keys | 60 ordered appends, 2 s per read | 120 s by calculation | The whole test takes 9 s |

## What is left

authorizations.toml misses a p99 of 5 ms, with 32 ms in its one full run (`release-comparison.md`). Lookups are unlikely to be the cause: the disk
did 5,000 to 14,000 reads/s, and a copy with a fifth of the data and 0.036 reads per operation was nearly as slow as the full
data on the same host (29 against 39 ms). What was seen, without an experiment that separates the causes:

- Nodes and clients take 21 of the 32 virtual CPUs, and every shard thread is always busy. In each run of this workload the
  host kept the CPUs waiting, for 0.4 to 2.4 s per second. The best half minute had a p99 of 6 to 8 ms.
- For 35 s the p99 was 20 to 50 ms, while the disk completed 4,000 to 10,000 writes/s instead of 14,000 to 19,000. So flushes
  were slow. The first merges of small segments fall into about that time, and are the next thing to test.

## Wrong guesses

- A page index of 32-bit prefixes names two pages for the last row of a page. Interpolating between them read the wrong one
  half of the time, which a test that counts reads showed: 1,020 for 1,000 keys.
- We expected a few functions to limit a hot account. The profile of its leader is flat: no function has more than 7%.
  The same code had a p99 of 501 ms on one host and 13 ms on a quieter one, so the thread is at its limit at that rate.
