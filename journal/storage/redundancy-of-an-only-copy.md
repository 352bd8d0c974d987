# Redundancy in the WAL and in tail files

## Problem

A log has no gap. One destroyed entry of an only copy therefore took every later entry out of the group, although those were intact and acknowledged.
That applied to the WAL of a survivor, to a record that was corrupt in both WALs, and to a tail after the loss of its survivor.
A segment differs: its key index names what a lost block has changed, so only that block is lost.

## Options

| Option | Result |
|---|---|
| Keep the later entries, and report the destroyed one as a lost range | Rejected. Nothing names its keys, its idempotency key, its producer, its credits or its holds. Every key that was not written since, and every new idempotency key, would fail for good, and the sequence numbers of the outbox would have a hole. |
| Log the hashes of each entry's keys in another page | It costs a second page for each flush too, and still loses the entry. |
| Correct one bit with the sector's checksum | It does not cover a lost sector or page. |
| XOR parity over WAL pages | Not built. It was rejected because a flush of one page has a copy as its parity, but at 150,000 payments/s a flush has 4 to 5 pages, so it would be much cheaper. It needs frames that start at a page, since a flush now rewrites the last one. |
| A second WAL file | Two flushes for each commit. |
| A copy of each page at a distance in the same file | A second direct write for each commit, and files grow in larger steps on a full disk. |
| **Each WAL page twice in a row** | One write and one flush, as before. It does not cover the loss of both pages. |
| Tail files twice | It halves the tail budget. |
| **Reed-Solomon parity in each tail file** | The files are immutable, so no write tears a stripe. 7% more space, and at least two pages for each file. |

## The WAL

Recovery takes each sector from a copy with a valid trailer, and the rest of the reader is unchanged. A flush that was acknowledged has written both copies, so
the choice matters only in a torn flush, where either is right. A start that has used a second copy writes a checkpoint.

The first design formatted a file for its encoding. That needed a second formatting at `finalize-upgrade` and in each new cluster, which a power loss could interrupt. Now an erased sector
is the same in both encodings, and the first frame decides.

With unchanged file sizes, the simulator's files held one page, and each flush switched files. The limits of the sizes now count one copy.

## Cost

The medians of 200 direct writes with `fdatasync` in µs, alternately of one and two copies, on a shared virtual disk at a load of 115 on 32 cores.
That understates the cost under load. At 150,000 payments/s on eight nodes that share one disk, with all fixes of this release, the WAL wrote 82% more bytes than that of 0.5.0.
The healthy median rose from 3.05 to 3.86 ms, the p99 on one copy from 9 to 18 ms, and one of three runs failed 86,000 calls in the catch-up. The cause was not isolated.

| Flush | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 4 KiB | 534, 452 | 993, 1,141 | 352, 347 |
| 64 KiB | 1,951, 2,148 | 1,104, 1,503 | 1,120, 1,364 |

## What the change has uncovered

The simulator's timing changed, and four of its tests failed for older causes.

- A measurement of the free space forgot the writes that waited for a flush. It now counts them.
- One entry with 200 expiries of holds could exceed what a full disk may borrow. Beside a full disk an entry now has 16 for each queue.
- [A former replica was removed](../bugs/corruption/snapshot-sender-keeps-lost-range.md) while the follower lacked entries.
- `credits_wait_for_a_peer_that_has_the_lost_balances` needs a random flip to hit a balance, and has 24 seeds instead of 6.
- `backup run --once` could end before the first round of its bases, and so never replaced a base that lacked keys.
