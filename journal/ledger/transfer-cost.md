# Cache misses of transfers

150,000 transfers/s saturated the shard's threads (`transfer-benchmark.md`). The target, a p99 of 10 ms, is still missed.

## Cause

The guess was repeated decoding. A profile by source line, of four saturated nodes on a busy machine, shows the first load of cold memory instead.
The probable reason is that an iteration exceeds the L2 cache of 1 MiB, so each of its stages loads a group again. Only the first stage prefetched.

| Line | Share of the thread |
|---|---|
| The first bytes of a command | 4.5% |
| mimalloc takes a block from a free list | 3.7% |
| The first access to a ready or flushed group | 2.7% |
| Searches in the outbox | 2.7% |
| The overlay of unapplied entries, with its callees | 7.3% |

## Changes

1. Ready groups, flushed writes, channels and the lookups of expiries are prefetched in batches. The keys of a delivery are prefetched when it is applied, not when it arrives.
   A command's end is prefetched too, since a transfer's balances follow its receipt. No hint goes to the unmapped pointer of an empty collection.
2. The shard's thread keeps the last seven freed blocks of each size up to 1 KiB (`block_cache.rs`). No caller had over 0.8% in allocations, so reusing single buffers would gain little.
   An allocator with such a cache was not tried, because the memory budget and the huge pages depend on mimalloc.
3. Up to three small unapplied entries are searched directly. Nearly every overlay was built for one lookup.
4. The fair queue takes the group that an append names, and does not validate it.

Three alternating runs on a quiet machine with 32 cores and 8 nodes, without LTO, faults or snapshots. None had a violation.

| | Before (feb564ff) | All four changes |
|---|---|---|
| 150,000 transfers/s for 7 s, p50 (ms) | 22, 10.5, 18 | 8.6, 7.9, 8.1 |
| Their p99 (ms) | 217, 60, 166 | 34, 30, 23 |
| Their credits' p99 (ms) | 80, 50, 72 | 33, 29, 23 |
| Their failed calls | 1,450, 0, 354 | 0, 0, 0 |
| Their node CPU per call (µs) | 89, 88, 85 | 91, 90, 90 |
| 240,000 transfers/s for 3 s, completed calls (1,000/s) | 205, 221, 231 | 237, 243, 249 |
| 900,000 payments/s for 2 s, completed (1,000/s) | 677, 705, 744 | 710, 735, 700 |

Payments gain nothing measurable. The CPU time at a fixed rate does not fall, probably because faster iterations take smaller batches.

Each change's own gain is unknown. Two saturated nodes on a busy machine, with temporary switches, showed no gain at all, and their rates followed the steal time.
Change 2 has unsafe code, so it should be measured alone on a quiet machine, and removed if it gains nothing.

| Changes | None | 1 | 1 and 2 | 1 to 3 | All |
|---|---|---|---|---|---|
| Completed calls (1,000/s) | 59, 62 | 63, 46 | 64, 54 | 60, 59 | 57, 51 |
| Steal time (%) | 2.1, 1.3 | 0.8, 23 | 1.1, 15 | 2.6, 10 | 3.5, 4.9 |

## Credits that yield to calls (not merged)

These changes passed 2,000 seeds with transfers, and are not merged.

| Change | Design |
|---|---|
| Deferral | A group's deliveries and expiries wait for the entry of its next call, for at most ten average iterations or 50 ms, and share its replication. |
| Throttle | While calls wait, a link has 64 credits in flight. |
| Early return | An overloaded leader returns the leadership without `leader_return_delay`, and four times as fast. The branch lacks it. |
| Lookups, in all rows below | Interpolation in the outbox, rows that are kept between the rounds of a lookup, and timers of closed holds that are deleted up to 4 s early. Not measured alone. |

Single runs of 23 s with a cut of 8 s, on 32 cores, without LTO or a snapshot. None had a violation. The steal time makes the comparison weak.

| Variant | Rate | Failed calls | Paired after (s) | Most pending credits | Steal (%) |
|---|---|---|---|---|---|
| None | 150,000 | 614,288 | 10.6 | 277,661 | 0.4 |
| Deferral, early return | 150,000 | 405,476 | 10.3 | 440,005 | 8.1 |
| Deferral, throttle | 150,000 | 589,225 | 12.2 | 880,825 | 4.0 |
| All three | 150,000 | 664,617 | 13.3 | 817,500 | 12 |
| All three | 75,000 | 0 | 2.0 | 20,391 | 0.4 |

The last row had a p99 of 10 ms when healthy, 35 on one copy and 33 in the catch-up. At 150,000/s with the deferral, the healthy p99 was 22 to 134 ms, and a trial balance took 14 s at 16% of steal.

The guess that a strict priority of calls ends the failures was wrong. On a busy machine the debits alone saturated a shard's thread at about 36,000 calls/s, and the cut gives each 41,000.
Postponed credits also cost more, since they read their channel's row. So the throttle is dropped.

Leaders in both racks would use all eight threads, but that cannot be undone during the cut. By estimate the outboxes are then full within 80 s and reject nearly every transfer, so it was not tried.

## Not built

- A trial balance still builds the records of its scans on the shard's thread (`shard/disk_reads.rs`), although reads use `UnbuiltReadReply`. Its last step reads the whole log since the scan, and it does not yield to payments.
- The expiry of holds takes 4.2% of the thread. Each of its three rounds reads the keys of the earlier ones again.
- A saturated node holds 700 MB, of which only 448 MiB have huge pages. Page faults take 1.9%, and prefetch instructions about 9%, which suggests TLB misses.
