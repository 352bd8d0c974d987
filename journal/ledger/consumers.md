# Consumers and named cursors

## Problem

Following 4,000 groups took 4,000 subscriptions, each a loop of linearizable reads, and a connection allows 1,024. A consumer and a backup also
need a position that outlives their process, and retention must keep what a backup has not copied.

## Where a cursor is stored

| Option | Verdict |
|---|---|
| The witness | Not built. A storm needs its capacity, and a leader would trim by a cached copy. |
| A reserved key | Not built. It takes an offset, so each commit is a record to consume and commit. |
| A log of its own, as in Kafka | Not built. A forced recovery of the data's group would leave the cursor on other records. |
| **The group's applied state** | Chosen, from commit `39093ce`. A trim and a commit have one order. A cursor never exceeds the offset of its own entry, so it is valid in every prefix of the log. A commit is a command of about 20 bytes, and an unchanged one logs nothing. |

- Commits only move forward, since clients and forwarding nodes repeat calls.
- `39093ce` continued silently from a cursor of an earlier generation. A supervisor that restarts a failed consumer would so hide that it has processed lost records. Now that start fails until an operator accepts it.
- `cursor` excludes `last_records`. A group that restarts empty has no cursor, and the consumer would skip to its end.
- A holding cursor wins against a filling disk, because the alternative destroys the only records that no backup has. `Trim` got no `force`: moving or deleting the cursor does the same, and is visible.

## How records reach a consumer

| Option | Verdict |
|---|---|
| One poll per node with all positions | Not built. 2,000 positions a thousand times per second cost more than the records. |
| A `Feed` stream that the leader pushes to, with standby watches at the other replica (`39093ce`) | It had a p99 of 7.6 to 10.5 ms with the commit. It needs its own connections, heartbeats, queue, authorization and budget, and the simulator cannot run it. |
| **A `Fetch` call with a session** | Chosen. The node keeps the positions, and each poll returns what has changed. It is an ordinary call of a `Batch` stream, so TLS, roles, the budget and overload control apply as they are. |

Standby watches were dropped. A forgotten leader soon cannot commit, and then reports its groups as lost. A silent one times out after 700 ms,
and the client's routing finds its successor. That is the price: a dead machine stalls its groups for a consumer about a second, and for payments less.

A group has one source at a time, so no two pages race, and the client's part is a state machine without I/O that the simulator runs.
`ListCursors` serves as the status of a group, because it has no records and so needs no memory bound. An append that exceeds a poll's limit goes through `Read`.

A watch leaves its group's list at the first change, so a stalled consumer costs a commit nothing. Without any consumer, the commit path has one check of an empty vector.
In `39093ce` a change that bypassed the feeds' hook delayed records by 200 ms while every test passed. A sweep now checks each watch twice a second.

`Consume` runs the Rust client's consumer on a thread of its own in the node. Its leader queries are marked as those of a node, so they do not make a rack without clients take over.

Reading the finished code found two stalls. A successful status reset the timeout of a group's reads, so a page that needs over a second never arrived. And each unavailable group in the
queue of reads occupied one until its timeout. The timeout now belongs to the consumer, and an expiry sends all queued groups back to their status call.

## Simulation

`twinlog-sim --consumers` first failed in 18 of 500 seeds, all of the four examined with corruption of both copies: the consumer stops at a lost record, and its holding cursor
then held retention, which the final check awaited. That is the intended behaviour, so the simulated operator now deletes the cursors first.

Then 9 of 3,000 seeds did not pair again. Seed 268 had a rolled-back survivor and no full disk, and passed after unrelated changes to tails; its cause was not found. Seed 545 showed a circular wait: the snapshot for a full follower fits only after a
trim, the trim waits for a holding cursor, and that cursor's consumer waits for two copies. Trimming anyway would drop records that the consumer never got, so the documented
remedy is more space or the deletion of the cursor, and the simulated operator now does the latter.
Then 3,000 seeds passed.

A first mutation only removed the client's comparison of generations, and survived: `Read` and the feed compare them too. The kept one adopts the new generation.

## Measurements

Commit 87f4d02f without LTO on a quiet machine with 32 cores. `authorizations.toml` (150,500 payments/s and 24,500 reads/s) ran for 19 s with 500,000 preloaded payments instead of 5 million,
and a rack cut from second 10 to 14. Runs with and without `--consumer client` alternated. Each cell has the three runs in order, and latencies are in ms.

| | No consumer | One consumer of 4,000 groups |
|---|---|---|
| Commit to delivery, healthy, p99 | | 5.1, 4.6, 4.8 |
| Commit to delivery, fault, p99 | | 7.8, 8.7, 7.9 |
| Commit to delivery, maximum | | 24.8, 27.6, 22.0 |
| Commit p99, healthy | 6.8, 7.2, 6.1 | 7.3, 6.6, 6.9 |
| Commit p99, on one copy | 10.9, 9.5, 7.7 | 11.2, 9.1, 8.2 |
| Commit p99, catching up | 15.1, 21.0, 16.3 | 22.5, 18.8, 18.0 |
| Payment p99, whole run | 12.3, 14.6, 11.8 | 17.5, 14.5, 14.1 |
| Until all groups have two copies again | 1,118, 1,168, 1,033 | 1,361, 1,263, 1,246 |
| CPU of the nodes per call, µs | 68.0, 68.1, 66.9 | 72.4, 71.4, 70.9 |

The consumer meets its target: each run verified 7.1 million records without a gap or a repeat, and no call failed. It costs the nodes about 5% more CPU, and lengthens the catch-up by 0.1 to 0.2 s.
Payments miss 10 ms during the catch-up and over these short runs, with and without it. `--consumer grpc` and a silent leader were not measured.
