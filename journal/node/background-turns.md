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
Replies with the metadata and the status keep their own turns, because they run in the front end or decide the controller's view.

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

**The expiry still delays payments.** At 8 µs, the thread was 75% busy with 50,000 holds per second, because a node also applies the entries of its peer. The charge is now 16 µs.
Its two runs had a p99 of 26 to 868 before and during the expiry, beside a CI run, so they show nothing. The next steps are a quiet machine, and batches of 32 timers while calls arrive, since a payment waits for a whole batch on each replica.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A task of a former leader finds no poll and no ledger. The successor's timers find the due holds again. |
| One copy with a tail; a move or rebuild; a forced recovery and its repair; retention; access lists | None. A late reply is built at its turn, and checks the generation and the range then. |
| Backup and restore | A payment that waits for the expiry of restored holds waits for that turn too. The restore's lock ends all polls at once. |
| A full disk | The smaller batches of timers cost less. A checkpoint that frees space takes 8 ms longer per MB of states. |
| A wrong clock | The budget uses the monotonic clock. A late expiry is safe, because a capture checks the deadline. |
| The rolling upgrade | No format changes. |
