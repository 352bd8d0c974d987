# Channels for transfers

## Problem

A transfer may cost twice the node CPU of a payment. With 4,000 groups there are 16 million channels, and at 150,000 transfers/s each is used every two minutes.
So any state of a channel is on disk when a transfer needs it. The first design kept all of it in keyed records: `sent/destination`, `outbox/destination/sequence`
and its tombstone, and `received/source`, with a dense sequence and a running checksum.

## Options

Counts for one transfer with a fee and one remote credit. A payment with a receipt has 3 index rows and 2 lookups. Only the last option was built.

| Option | Index rows | Lookups, of them cold | Why not |
|---|---|---|---|
| The first design | 9 | 6, 2 | A disk read for `sent` before the reply, and one for `received`. A snapshot would scan up to 32 million rows of channels. |
| Dense tables in the group's state | 5 | 4, 0 | 64 KB per replica, so 64 MB in every manifest of a node with 1,000 replicas. |
| Forget a channel once both ends have settled it | 5 | 4, 0 | A third message, an entry to forget, and a handshake for old credits. Nothing remains to detect the loss of two copies. |
| **Offsets as sequences, the outbox in the state, and rows that are written without a lookup** | 7 | 4, 0 | |

- **The sequence is the offset** of the outbox record, so the source reads nothing. A delivery always starts at the channel's first pending credit, so there are no gaps to detect.
  That costs a busy channel up to one round trip of waiting, and gives it batches.
- **The logical time deduplicates.** The destination's logical time is at least that of every credit in its log, so a credit with a later one is new. A leader only has to remember the channels of
  the last second. Wrong clocks cost lookups, never safety.
- **Positions are compared only after a forced recovery.** Nothing else loses entries with two copies without a report. The price is that a recovered group pays two lookups per
  credit for good, although not before the reply. Storing the generations that a row has verified would remove the source's.
- **A running checksum is not needed**, since the generation and a hash of the credit identify it.
- **The outbox is in memory**, and in each checkpoint. A keyed outbox needs two more rows and a linked list, because the index is hashed. The limit is now bytes per group and per node, and
  channels with a backlog get only the first half. At the default budget, a node's leaders hold 370,000 credits in that half. That is 25 minutes at 250 transfers/s.
- **One message per node pair and 2 ms**, instead of a call per channel. Each call would have cost as much in the front end as the transfer itself.
- **The source logs rejections too**, so that it answers a repeat without asking the destination.
- **Reads return system records**, without a key or a value. Hiding them would leave gaps in the offsets, and a reader of 0.4.0 would ask for a hidden last record for ever.

## Deadlines of holds

The first design had rows `due/minute/number`, a counter row per minute and a cursor. That is one more lookup and row per hold, a heap in memory for the current minute,
and a walk over empty minutes. FIFO queues by delay need none of those: timestamps never decrease, so each queue is sorted. A service uses few timeouts, and the first eight get a queue each.
Others cascade through powers of two, which rewrites only the timers of holds that are still open.

The leader first looked every 500 ms. In a rack cut an expiry was then 858 ms late, so it is 250 ms.

## Measurements

On a quiet 32-core machine, one run each, with 8 nodes and before the prefetches below:

| Offered | p99 | p99 of the credits | Node CPU against a payment |
|---|---|---|---|
| 75,000/s | 6.3 ms | 7 ms | 1.6 |
| 110,000/s | 11 ms | 12 ms | |
| 150,000/s | 133 ms | 93 ms | 1.2 |

At 150,000/s every shard thread is saturated, at 49 µs per call. The ratio hides that the added work is all on that thread. `shard_bench --transfers --rate 37000` shows it, on a busy machine:

| µs per call | Leader | Follower | Allocations of the leader |
|---|---|---|---|
| Payment with one balance | 4.9 | 1.5 | 3.7 |
| Transfer, first version | 21.6, 22.6 | 4.1, 4.2 | 18.0 |
| With prefetches for payers, credits and the outbox, and without acknowledged channels in the table | 21.0, 16.9 | 4.7, 3.8 | 17.1 |

The gain is within the noise. The profile is flat, and consists of cache misses: two entries, seven rows, and five visits to a group. In a rack cut half of the nodes lead all groups,
so the target needs a second shard thread per node rather than further tuning. Smaller steps would be to leave the rows of channels out of the memtable's index until they are read,
and to read a balance without building its record.

A payment without a transfer takes 1.3% more instructions in `shard_bench`, with its storage jobs and its harness: 46,630 instead of 46,020, by cachegrind.
Its time on a quiet machine was not measured.

## What the simulator found

Neither was a loss. Both stalled a channel without a report, in about 1 of 200 seeds each.

- A source whose tail briefly lost its protection dropped its deliveries, and afterwards scheduled only those of new credits. Credits with an acknowledgement of one copy were never confirmed.
- After a loss of two copies, a sequence could equal that of an open rejected credit. The channel waited for that hold. Now the new hold's ID gets a suffix.

One seed in 8,000 reconciled a channel whose `received` row was lost on both replicas. A rejected credit came again, and replaced its hold. Its rejection row now marks it as a duplicate.
An applied credit has no such row, since that would be an idempotency key per credit. So the operator has to compare the pending credits with the destination's log in that case.

A review found that a lost timer left its hold open for ever, since a void after the deadline is rejected. Such a request now starts a new timer.
