# Costs that grew with the key index

## A rebuilt replica

A snapshot is staged in parts, each with a key run. With 12 million keys and filters that do not fit in memory, the rebuilt
replica led at once, and a payment took 1,300 reads instead of 1.5. The merges took the newest 64 runs each time, including
their own previous output, so they were quadratic.

| Option | Result |
|---|---|
| Merge while staging | Writes each row about six times before the group has its second copy. Not built. |
| Send the sender's runs | Each directory hashes under its own secret. |
| Install at once, merge in two passes at the rate of a transfer, and take no leadership meanwhile (chosen) | The replica led again 29 s after the wipe, with 0.8 reads per payment against 2.0 before the wipe. |

The flag is per node, in the report of each frame, so it needs no message that could be lost. A failover ignores it: slow
lookups are better than none.

## Lookups in bulk

A compaction asks the index whether each trimmed record is the latest of its key. On an index that was not cached, it read
one page per record and waited for each. Now a batch of lookups sorts its hashes, reads pages together that are at most four
apart, and has the kernel read 256 KiB ahead. A pass that drops tombstones also skips the expiring records, whose answer it
never used. With 10 million expiring keys and the page cache emptied five times a second, the leader freed 655 of 670 MiB within
42 s, in 4,320 reads, as much as its peer with a cached index. That run gains mostly from the skip. With 5 million keys
that do not expire and are written twice, it freed 608 MiB in 75,000 reads, and its peer 666.
