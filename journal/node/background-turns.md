# Background work takes turns

## Problem

Several kinds of work on the node's thread had no bound, and delayed the payments of other groups.

| Work | Effect in 0.6.0 |
|---|---|
| One append wakes 1,000 subscriptions, or their idle reads end at the same tick | p99 of another group 22 to 25 ms, against 2.7 |
| Every group logs 200 hold timers per commit | p99 from 4 ms to 2 s with 4,000 groups, and to 34 to 96 ms with 13 |
| A checkpoint encodes the states of 32 groups, whatever their size | One iteration of 50 to 100 ms with 15,000 producers per group |

## Options

| Option | Verdict |
|---|---|
| Subscribers at one offset share a read in the front end | Not built. It covers neither `Read` with `wait_ms` nor holds, each caller has its own access filter, and the sends remain. |
| A bound for each iteration | It keeps the thread saturated, and the follower, the WAL and the lookups too. A payment needs four iterations on two nodes, and would wait in each. |
| A measured time | The shard has no clock within an iteration, and the simulator must repeat. |
| **A budget of estimated CPU time that grows with the clock, and one queue of tasks** | Chosen |

`BackgroundBudget` admits half of the elapsed time. A step is charged after it has run, so a batch of 200 timers is followed by a pause of 6 ms.
The estimates are 20 µs for a reply to a waiting read, 16 µs for a timer, and 10 µs plus the bytes for a consumer's reply. The consumers' own bound per iteration is gone.
A subscriber that waits for its turn gets more records in its reply, so the cost per record falls with the load.

The checkpoint is in the storage, which has no access to that budget. It stops after 128 KiB of states, and pauses for about twice their encoding time.
One group with 15,000 producers still takes 3 to 6 ms by calculation. Removing that needs a state that another thread can encode, such as buckets of producers that are copied on write.
Replies with the metadata keep their own turns, because they run in the front end.

## Results

On virtual time, the most work in one millisecond:

| Work | Before | Now |
|---|---|---|
| Replies to 1,000 long polls | 1,000 | At most 64 |
| Commits of expired holds, of 16,000 in 32 groups | 2,856 | 588, at 8 µs per timer |

On real processes, in alternating runs on a busy machine with raised priorities. The builds also differ in other commits. Times are the p99 of the other payments, in ms.

| Case | Before | Now |
|---|---|---|
| 1,000 subscribers of a group with 200 appends/s | 72, 114, 88, with 1.15 cores | **9.3, 7.8, 7.9**, with 0.58 cores |
| 15,000 producers in each of 16 groups | 19 and 13.5, with three iterations over 20 ms | **7.3 and 6.7**, with none |
| 600,000 holds with one deadline in 13 groups, for each second of the expiry | 61 to 91, and 55 to 94 | 47 to 88, and 36 to 49, at 8 µs per timer |

At 8 µs, the thread was 75% busy with 50,000 holds per second, because a node also applies the entries of its peer. The charge is now 16 µs.
Its two runs had a p99 of 26 to 868 before and during the expiry, beside a CI run, so they show nothing.

## The other long turns

A throwaway task on the node's thread woke every 0.5 ms, and logged the thread's CPU time since its last run. That is how long a payment can wait. These are the longest turns in ms, of a release build on a quiet machine, in one run each.

| Work | 2 nodes, 13 groups, before | Now | 20 nodes, 40,000 groups, now |
|---|---|---|---|
| `export` | 14.6 | Under 1.5 | Not run |
| A consumer that catches up | 11.3 | Under 1.5 | Not run |
| `scan --all` | 5.7 | Under 1.5 | Not run |
| 200 requests for metrics at once | 11.3, on a busy machine | 4.1 | 22 |
| A change of the metadata | | Under 1.5 | 11 to 20 |
| A ledger's declaration | | Under 1.5 | 3.3 |
| Trims of all groups | | Under 1.5 | 13, with their change of the metadata |
| Transfers | 5.1, saturated | 5.1 | 12.5, at 10,000/s |
| Idle | | Under 1.5 | 2.5 |

- **Pages of 16,384 records** were built and encoded in one step. Their task now moves to the `client` thread, so a machine with under four CPUs keeps the delay.
  Shorter pages would have needed no thread, but an export over a distant link would take 16 times the round trips.
- **Each status request** had a step in each iteration. Only the oldest has now, and the others take turns.
- **Not bounded:** with 4,000 replicas on a node, the visit of all groups every 250 ms and after a change of the metadata. The user's node has 13. The last column shared 32 cores among 20 nodes, which prolongs CPU times.

## Smaller batches of timers

A batch now has 32 timers of each queue, and eight batches may wait for their commit, since one per flush would expire only 5,000 holds per second in a group. One run each on a quiet machine, with 600,000 holds and a cold page cache:

| Timers per batch, charge | p99 of each second of the expiry, in ms | Before it |
|---|---|---|
| 200, 16 µs | 8 to 15, median 12 | 5 to 9 |
| **32, 16 µs** | 6 to 14, median 9 | 5 to 8 |
| 32, 32 µs | 4 to 12, median 7, and a quarter of the holds were still open after 17 s | 4 to 7 |

The 36 to 88 ms above were mostly the busy machine.

## A saturated node starved its subscribers

The budget did not grow during an iteration, so the tasks got 0.5 ms of each, however long it was. With 8,000 subscriptions on one node of a busy machine, 78 of 200 records were up to 12.7 s late, against 3 and 1.4 s in 0.6.0
(`subscriptions_starve_after_failover.py`). Tasks that have waited now get a quarter of the last iteration, up to 10 ms. Two runs then had 7 and 23 late records, and 0.6.0 had 23, all at a load of 180 on 32 cores. Half would let an estimate that is too low by half prolong the iterations without a limit.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A task of a former leader finds no poll and no ledger. The successor's timers find the due holds again. |
| One copy with a tail; a move or rebuild; a forced recovery and its repair; retention; access lists | None. A late reply is built at its turn, and checks the generation and the range then. |
| Backup and restore | A payment that waits for the expiry of restored holds waits for that turn too. The restore's lock ends all polls at once. |
| A full disk | The smaller batches of timers cost less. A checkpoint that frees space takes 8 ms longer per MB of states. |
| A wrong clock | The budget uses the monotonic clock. A late expiry is safe, because a capture checks the deadline. |
| The rolling upgrade | No format changes. |
