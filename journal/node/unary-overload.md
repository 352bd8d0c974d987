# Unary calls beyond a node's capacity

## Problem

At twice its capacity, clients that retry unary calls without a limit took a node's successes to 0. Each payment then makes about five
attempts. Parsing and discarding one costs about a fifth of serving it, so the discards alone need twice the CPU. A fast rejection
makes that worse, because it brings the next attempt sooner. Only an attempt that is not read costs nothing.

## Options

| Design | Result |
|---|---|
| A limit on running calls or on streams, or dropping cancelled calls (`front-end.md`) | 0: every attempt is still parsed. |
| 0.4.0: after 3 s of cancelled calls, stop reading a connection, and close it 2 to 8 s later | It oscillates. It sheds all connections, and they return together. Nothing matches the number of open ones to the capacity. |
| Rounds, with late connections last (chosen) | Below |

`CallScheduler` starts 32 calls, and the next 32 once those have run and the shard's queue has room. So the node finishes work before it
takes more, and needs no estimate of its capacity. Calls that wait for a failover use no CPU, and hold up no round. A connection that
waits is not read. Connections take turns in the order of their arrival, but one that is over 100 ms behind gets a turn only if no timely one
waits, and the least late is first. So as many connections as fit stay timely, and only the remaining capacity goes into stale calls.

Successes per second in the last 10 s of `unary_retries_collapse_node`, with other numbers of connections. These are single runs of a
development build on a busy machine. The capacity, in parentheses, was measured with 400 calls in progress, or 128 in the first row.

| Variant | 4 connections | 16 | 16, at four times the capacity | 128 | 900 |
|---|---|---|---|---|---|
| 0.4.0 | | 0 (2,363), 59 (2,646), 402 (2,100), 2,115 (2,251) | | | |
| Rounds. A late connection is read after each timeout, or closed after 3 to 8 s. | | 3,281 (1,842) | 2,396 (1,704) | 2,046 (2,014) | 604 (1,653) |
| That read needs a turn too, and the close comes after 5 to 15 s. | 0 (2,550) | 3,241 (3,103) | 0 (3,258) | 2,684 (1,797) | 2,188 (1,187) |
| A backlog over 32 KiB and 1 s is closed, not read (chosen). | 0 (3,434) | 4,651 (3,115) | 0 (3,318) | 3,236 (2,265) | 2,066 (1,499) |
| The same, with the corrected client | 3,355 (3,479) | 4,192 (3,387) | 3,333 (4,556), at three times | | |

The zeros of the third and fourth rows were the script's. Its client counted calls that it had never sent toward the limit of 2,048 streams,
so a busy connection stopped sending for ever. The guess that closing old backlogs would cure them was wrong. Successes can exceed the measured
capacity, since batches grow with the load.

## Limits

A connection is the unit of admission, so with only two of them 3,087 of 4,460 per second succeeded. `Batch` streams are not scheduled: their rejections
are cheap, and the Rust client limits itself.
