# A saturated group beside others

## Problem

The calls of a stream waited in FIFO order for up to 100 ms. So a group with more payments than its leader could take raised the p99 of that node's
other groups to 150 ms, and its rejections halved the client's window for all of them.

## Options

| Option | Result |
|---|---|
| A fixed limit on each group's unanswered calls | Not built. A limit that keeps the queue under 3 ms allows only 25,000/s over a round trip of 20 ms. |
| A fair queue inside the shard | Not built. It would be simulated, and would not resolve the group twice. |
| A fair queue in the event loop (chosen) | Below |

The channel to the event loop holds four iterations, so the backlog forms where it can be sorted. A group without a backlog goes first. Up to 32 backlogged groups share
64 calls per iteration, which keeps iterations short, and their rejections have a header. The client then halves only that group's window, and sheds only its backlog.
With more groups, the iteration has 256 calls and the rejections are the node's, as before.
A rejection does not end a turn: among 500 backlogged groups, the expired calls of a busy one would take seconds to be answered. One unary call at a time may wait
for 1 s, as it may for its permit, so that a stall rejects no single sequential client.

saturated-group.toml, in ms:

| Variant | p50 of the other groups | p99 | p99 at the leader |
|---|---|---|---|
| Busy machine, tmpfs, 300,000/s, one run: FIFO order, in an older build | 8.3 | 190 | 118 |
| The same with the fair queue, and 256 calls per iteration | 8.3 | 50 | 35 |
| Quiet machine, 64 calls per iteration | | 9.8, 9.9, 9.5 | |
| The same with polls paced at 1 ms (`poll-pacing.md`) | 4.1, 4.5, 4.2 | 13.8, 10.4, 9.5 | 7.5, 8.0, 7.4 |

The default pacing of 500 µs was not measured on the quiet machine. A quarter of the other groups have the saturated leader.

## Limits

Only the leader's CPU is shared like this. A group that fills the memtable, the replication window or the disk still delays the others, and so does a client that ignores
`OVERLOADED` and sends several times the capacity. Unary calls are still admitted by connection (`unary-overload.md`).
