# Named cursors

## Problem

A consumer and the archiver need a position that outlives their process, and retention must not drop what the archiver has not copied.

## Where the position is stored

| Option | Verdict |
|---|---|
| The witness store | 4,000 groups commit every few seconds, and a storm needs all of the store's capacity. A leader would trim by a cached copy, so a hold could not be exact. |
| A reserved key of the group | It takes an offset, so each commit is a record that the consumer must consume and commit. Retention would need a disk read. |
| A log of its own, as in Kafka | A forced recovery of the data's group would leave the cursor beyond the end, or on other records. |
| The group's applied state | Chosen. A trim and a commit have one order, and the leader decides both at the end of its log. |

Only the last option was built. A cursor never exceeds the offset of its own entry, so it is valid in every prefix of the log, and a forced
recovery needs no rule for it. The stored generation only tells the consumer that it may have seen records that are lost.

## Rules, and their causes

- Commits only move forward, unless they set `rewind`. The client and a forwarding node both repeat a call after a failover, and two archivers can run at once.
  With Kafka's "last write wins", a late attempt would move a hold backward. A compare-and-swap would make each repeat look like a conflict.
- The node that admits a call knows the caller's role, and only the leader knows a cursor's kind. So the request states `holding`: the first checks the role for
  it, and the second refuses to change a holding cursor without it.
- A reader could take the archiver's name or fill the table first. So holding cursors have their own limit, and a hold replaces a plain cursor of its name without adopting its offset.
- A full disk accepts every commit that advances a cursor, because retention waits for it. It refuses to create or rewind a plain one, which a reader could repeat without bound.

## Lag in seconds

The time since the last commit is wrong for an idle group: its first record after a day would show a day of lag. The age of the first unconsumed record is right, but
reading it for each status would cost a disk read per group and cursor. It is exact in the memtable, and otherwise interpolated between the timestamps of its segment, which are in memory.

## Limits

A group that restarts empty loses its holds, so retention applies to its new records until the archiver commits again. The retention preview ignores holds, and stays an upper bound.
