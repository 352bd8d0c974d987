# History and reads from a time

## Problem

A statement of 14,759 rows took 14,762 calls. The targets are 100 rows in under 20 ms and 15,000 in under a second, whatever else the group holds.

## Options

| Option | Result |
|---|---|
| Follow `previous_offset` only, as commit 39093ce does | Ends at every put and delete, cannot start at an old time without passing all later rows, and reads one block at a time. It measured 23 ms for 100 uncached rows among 4.5 million payments. |
| Link puts and deletes too | Not built. A blind append would need a lookup, and old data would still lack the links. |
| Rows of key and offset in the key index | Not built. It adds at least 24 bytes per record to runs that every merge rewrites and every lookup searches. |
| A key directory in each segment, plus the links (chosen) | 4 bytes per keyed record, written with the segment. It goes with the segment at a trim, and needs no field in the manifest: it fills the gap before the sparse index. |

A segment without a directory counts as having the key in every block, so old data gives the same answer more slowly. A cursor is only a range of offsets, so no value of it can be wrong or reveal another key.

The remaining cost is the end of a chain. A first record cannot be told from one after a delete, so the search passes all older segments of the time range.

## Measurements

`crates/twinlog-tools/examples/statement_latency.rs`, one group of 3 million payments (about 0.8 GB), median and maximum of 7 runs, release build without LTO. **The machine was shared and had a load of about 90 on 32 cores.**
"Uncached" drops the page cache of the virtual machine only.

| Statement | Uncached, ms | Cached, ms |
|---|---|---|
| 100 adds spread over the group | 16.0, 25.6 | 7.0, 9.7 |
| 100 puts spread over the group | 17.5, 32.9 | 4.5, 9.4 |
| 100 rows of a busy account, 40,000 rows back | 7.6, 13.2 | 1.9, 2.3 |
| 15,000 rows from there | 382, 414 | 218, 247 |
| A new account, which passes every directory | 10.5, 21.5 | 4.5, 5.7 |

## A wrong guess

The first page asked the key index for the latest record, and took "no row" as "no record". A merge of all runs drops the rows of tombstones, so a deleted account had an empty statement.
The process test, whose data stays in memory, passed. The storage test and the sixth simulator seed failed.

## From a time

The search returns the offset after the last stored record that is older. Trimmed and lost records thus count as in the range, and the call reports them instead of skipping them.
