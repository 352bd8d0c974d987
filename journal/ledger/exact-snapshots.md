# Exact snapshots in a backup

## Problem

Testers showed nine restores that succeeded with a state that never existed. In four, compaction had dropped entries without records before the backup had them.
So had seed 73012062 of the simulator, where a renewal lost the seal that dated it. The simulator's comparison excused any later trim, and ignored cursors and producers.

## Holding entries without records

| Option | Assessment |
|---|---|
| A log index in the cursor | A new format of a command, of the state and of the call. Each commit of the index is itself an entry to copy, and storage would compact again whenever it moves. It protects nothing before `finalize-upgrade`. Not built. |
| A new base whenever compaction has passed the copy | Correct, but each trim of an idle group would leave a gap and copy the group again. It remains as the fallback. |
| **Compaction ends at the last trimmed record while a holding cursor exists** | No trim passes the cursor, so its offset implies an index. No format changes. Rejections after the last record stay until the next record is trimmed, even if their keys have expired. |

A first idea was to derive the offset before an entry from the preceding segment. But compaction lowers the end offsets of compacted segments, so a step looks for a later trimmed record instead.

## Dating every command

A time in each command would need five new kinds, which 0.5.0 cannot read during an upgrade. A seal before each has the same effect, once the cursor holds it.
A renewal needs no time of its own for the same reason. Offering no snapshot before the first run would also cover the logs of 0.5.0, but would end the restore of a mistake that precedes the first backup.

## Logical times ahead of the clock

Counting such times as lost would withdraw the latest snapshot in each round, because the logical time then advances only by seals. They are a separate list that only `--until` and `verify` use.
The evidence needs two clocks or a confirmed time, since one slow clock would otherwise exclude a good history for ever.

## The manifest

Postcard has no optional fields. A second footer key in protobuf keeps format version 1, so both releases read the files of both.

## Restores in the simulator

The two files that were never compiled made the checker continue one cluster's history in another, which needed changes in most of its parts. Now the real backup is restored into a second cluster
without clients. The checker there covers only the order and the copies of commits, and the restored log, records and keys are compared with the original log. Retries of clients after a restore are left to the process tests.
