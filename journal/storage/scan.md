# Scanning the live keys

**Problem.** After a trim, `get` returned a balance while `export` printed "exported 0 records" and exited 0. The key
index holds only hashes, so nothing could list the keys. A consumer also needs an offset from which a subscription
continues the listed state exactly.

**Options.** Only the last was built. The others failed on paper.

| Design | Why not |
|---|---|
| Walk the index in hash order | One random read for each key. The hash secret differs between the replicas, so a cursor dies with its leader. |
| Return each record that is the latest when its page is read, and name the first end offset | A key that is overwritten before its page is missing from the output, and the sum of the balances is wrong. Only a subscriber would ever see it. |
| A snapshot at the first page, with pinned files and memtable | State on a node that a stalled client holds. It keeps a full disk from being freed, and a failover ends the scan. |
| A snapshot at the first page, recomputed from the log | Compaction may drop a version as soon as it is superseded, so it needs the same pin. |
| **Two phases in offset order** | Chosen. |

The first phase returns the records that are the latest at the time of their page, up to the end that the log had at
the first page. The second returns every keyed record that was appended during the first, up to an end that is then
fixed, so faster writers cannot prolong it. The cursor is offsets only. The price is that a key written during the scan
comes twice, so `twinlog scan` holds a group's pages back, in a temporary file beyond 16 MiB, to print each key once.
A trim into the second phase fails the scan, as it would fail the subscription after it.

**Wrong guesses.**

- The first draft looked the keys up in the runs and then in the memtable, as `Get` does, and repeated the page after a
  checkpoint. A cold page of 16,384 lookups takes longer than the time between the checkpoints of a busy group, so it
  would never have ended. With the memtable first, the runs of that moment finish the page, and nothing repeats.
- I took the end of the last segment as the bound of what the runs cover. Compaction can drop all segments between the
  two jobs of a page, and the collected records would then have come back from deletion.
- The seeded storage test found that a replica on a full disk compacts beyond its own start offset, and so lacks expiring
  keys that its start offset calls live. A page now reports the higher of the two offsets.
- `ScanReply` enlarged `CallReply`, and with it the reply to every append. Clippy noticed, and the variant is boxed.

**Time** of `twinlog scan --json`, release build, values of 50 B, page cache warm, two nodes on one disk, on a 32-core
machine with a load average of 30 from other work. Three runs each.

| Records | Keys | Time | Per key |
|---|---|---|---|
| 1,000 | 1,000 | 18 to 21 ms | |
| 100,000 | 100,000 | 0.26 to 0.29 s | 2.7 µs |
| 1,000,000 | 1,000,000 | 2.7 to 3.0 s | 2.9 µs |
| 4,000,000 | 4,000,000 | 14.4 to 15.7 s | 3.7 µs |
| 2,000,000 | 1,000 | 0.75 to 0.76 s | |

With a prefix that matches 11 of the 4,000,000 keys it took 0.6 s, so the lookups are most of the cost. Of the 3.7 µs,
2.5 are on the read threads and 0.15 on the shard, which is 2.4 ms for the largest page. Most of that converts records to
their protobuf type, as a `Read` of that size does. The cost per key grows until the sorted hashes of a page no longer
share index pages, at about 3 million keys, and then only with the number of runs. A cold cache was not measured.

## An index that is not cached

A page looks up each of its records, and the index is ordered by hash, so a large one costs a read per record: 14,000 in series
for one page, which timed out. A fixed limit of a few hundred lookups would suit the slowest disk, and make a cached scan
wait for a round trip every 2 ms. So the lookups run in batches that double from 16, in offset order, and the page ends
at the first batch boundary after 50 ms. The clock is the file system's, which in the simulator counts reads.
The first version moved the end of the scan's first phase when it cut that phase's last page. The simulator's checker found that.
