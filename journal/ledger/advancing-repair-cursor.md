# Advancing the repair cursor

## Problem

`credits-repair` [kept a small replica from catching up](../bugs/transfers/repair-cursor-blocks-catch-up.md), and waited for that catch-up.

## Options

| Option | Assessment |
|---|---|
| No cursor for a tail in the other rack | Built, [created money](../bugs/transfers/tail-leaves-other-rack-without-repair-cursor.md), and was reverted. |
| The leader deletes the cursor when its peer refuses a snapshot | Gives up the records of a repair in order to stay available, just while the group is on one copy. |
| A catch-up in steps, and a probe that passes once the entries with credits have two replicas | Under continued transfers the last credit is always beyond the peer's log. |
| **The cursor advances to the logical time up to which both racks have every group** | Chosen. |

An outcome has at least the logical time of its debit, and a settlement that of its outcome (X12). So a record below the lowest logical time that any group has on one copy belongs to no credit that a recovery can lose.

## Decisions

- **Any entry can start the kept log.** Each delivery that relies on a tail repeats the channel's old position, and each such settlement copies its debits. Before, only the first after the cursor's creation did.
  To repeat them only after each advance would need offsets that are chosen before the sweep and survive a change of leader.
- **Only a group whose follower lacks space answers with a time.** Any other solo group still fails its probe, so an ordinary outage and its catch-up cause no further probes.
- **Only the group that is furthest behind takes a step.** No other step would free any space. It may use three quarters of `min_free_disk_mb` on a full follower, whose other groups can have taken all space with held records.
- **A group's own time counts, unless all others are paired.** A repair needs no record of a group for its own loss. But a trim beyond the peer's log would end its steps, and so stop all other cursors.

## Failed attempts

| Attempt | Result in the simulator |
|---|---|
| The cursor of a solo group starts at its next offset | Retention compacted the few entries between the peer's log and the cursor, and that group took no step. The cursor now starts at the two-copy offset. |
| Timestamps as a lower bound of the logical time, which needs no read | Seals kept the logical time ahead. The cursor reached offset 767 while the peer had 5,258 records, and its disk filled. The leaders now read records, in a binary search. |
| Leaving the 30 s delay of compaction after a catch-up | The leaders' disks stayed nearly full after the pairing, and one of three runs of the script had 5 of 160 appends refused. |

## Small disks in random seeds

12 of 1,500 seeds of `--slow-nodes` missed the bound for pairing. Six of them never paired.

| Cause | Fix |
|---|---|
| A wiped group had no tail, because no holder had space. It answered with the time of its first record, which stopped all cursors, and its learner took no steps. | The learner's log counts like a peer's. While that is empty or behind a trim, the group passes the probe: no recovery could use it, and no cursor keeps a whole history. |
| A due step waited for the pause after the last refused snapshot, up to 4 s. | Steps ignore that pause. Five seeds then took 10, 34, 71, 12 and 10 s instead of 25, 45, 95, 16 and 19. |
| A follower that its own snapshot filled counted as flapping, and paired up to 4 s later. | A full disk counts as a failure only if it can end a pair. |
| A full node kept WAL files of the largest size, also as a holder without replicas. | It keeps two of the smallest, if that ends the full state. |

An offer after each trim, which tells the follower of it sooner, gained nothing in those seeds. A peer that is only presumed lost still stops the cursors while its group has no tail, because it may return.

Then 4 of 1,200 other seeds of `--slow-nodes` failed, and 2 of 2,000 with `--transfers`. Three of those six advance steadily and pair after 34 to 37 s. The time of a catch-up in steps grows with the backlog over the free space, which no fixed bound covers.
In the others a full follower frees nothing. One had a large WAL, and passes since the last row. The other two have a manifest of 131 KB, and a WAL of 221 KB without a reserve file, and are not diagnosed further.
These seeds ran before the last two rows. `retention_frees_two_disks_that_filled_in_turn` passed 96 of 96.
With all rows, none of 400 new seeds each of `--slow-nodes`, `--ledgers`, `--backup` and `--transfers` failed, which is too few to show a lower rate.

**The first fix (5ace0b96) is reverted.** A second reader found that it widens a window of 0.6.0: if the replaced disk returns after the loss of the survivor, the partners have trimmed what its repair needs.
The gain and that promise need the same records. So such a group waits for space again, or for the deletion of the cursor, and the seed counts above include the reverted fix.
`wiped_small_replica_catches_up_although_no_holder_has_space_for_its_tail` is an expected failure.

## Cost

Format version 6: the answer to a probe has a time. While a group relies on a tail, each delivery from it takes one more record at the destination, and each credit to it one more at the source.
With 4,000 groups nearly every delivery had the former already. While a catch-up in steps runs, each node probes up to 200 groups per second. No measurement was made.

The model check has no ledger, so only the simulator checks this.

## The space that a step leaves

A change of timing made seed 2 of `small_replica_catches_up_beside_the_repair_cursor_under_continued_transfers` fail. The follower asked its leader to stop with a quarter of `min_free_disk_bytes` left, 64 KiB there.
Two rounds in flight and 40 KiB of unapplied entries in its manifest took more, so the checkpoint that would have freed 550 KiB of WAL never fitted.

| 240 seeds of that test | Never paired | Median and 90th percentile of the time (s) |
|---|---|---|
| Before | 3 | 33, 56 |
| 8 ms between the rounds for a follower without space | 2 | 33, 60 |
| **Three eighths left** | 0 | 27, 44 |

That widens the margin, and proves no bound: the entries in flight do not scale with `min_free_disk_bytes`.
