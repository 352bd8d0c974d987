# History and reads from a time

## Problem

Four rows of a statement took a scan of 270,000 records. The target is the last 100 changes in under 20 ms, on data that is not cached.

## History

Each `add` already names the key's previous record, so a history needs no new index and costs a payment nothing. A second index by key and offset would allow parallel
reads, but adds a row to every payment. It was not built. The price is that the reads depend on each other: 100 rows are at least 100 disk latencies.

| Option | 100 rows spread over one group of 2 million payments, not cached, median of 21, on a busy machine |
|---|---|
| Keep the segment's index and the last block, and prefetch the probable block beside the index | 23.6 and 28.5 ms |
| Also prefetch the previous segment's index while a key has records in adjacent segments | 19.9 and 22.9 ms, alternating with the above |

`docs/performance.md` has the figures from a quiet machine. One group of 4.5 million payments misses the target with 23 ms. Nearly every row is then in another
segment of 16 MiB, whose index has 48 KiB. Reading only the probable page of that index was not tried.

## From a time

Segments have their first and last timestamp in memory. Inside one, the search interpolates over offsets, and bisects after eight steps. A timestamp in each row of the
sparse index would save those reads, but old segments would still need the search. With 100 records, a read takes 1.7 ms when nothing is cached.
