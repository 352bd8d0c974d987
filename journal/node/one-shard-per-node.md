# One shard per node

## Problem

The starting design gives each node a few single-threaded shards, but one WAL, one connection per node pair, one
failure detector and one witness scheduler. With several shards each of those is shared between threads: frames must
be split and merged across a hand-off, and the simulator must either model the threads or skip that code.

## Options

| Option | For | Against |
|---|---|---|
| Several shards that share the WAL and the links | Scales past one core | Two more hand-offs per write and replica. A wake-up costs tens of microseconds, and the logic of a write about one. |
| Several shards, each with its own WAL and links | No sharing | The same as running several nodes on a machine, which needs no code. It multiplies flushes and packets. |
| One shard | No hand-off before the WAL thread. The whole node is one deterministic state machine. | A node's logic is limited to one core. |

## Decision

One shard. A production node has 250 leader writes/s, and the largest test has 187,500 per node as leader and as many as
follower, which leaves 2.7 µs per write and replica on one core. The first option was not built.

The guess of one microsecond per write was wrong. With 2,000 replicas on a node, cache misses make it 3 to 4.7, so four
nodes miss 750,000 writes/s (`node-speed.md`). The user's load is far below that limit.

## Reconciliation instead of event handlers

Fencing, campaigning, pairing, moving and handing over were first sketched as reactions to events (a peer fails, an
acknowledgement arrives, the metadata changes). Each reaction needed the state of all the others, and a missed event
would have left a group stuck for ever. `reconcile.rs` instead computes the next step from the current state, and
repeats at every tick until the group has settled. A settled group costs nothing.

## Other choices

- **A leader that waits for its fence logs nothing.** Appending meanwhile would save one flush (about 1 ms) of a stall
  of 200 ms, but would turn every timeout into an unknown outcome, and let an isolated leader's log grow without bound.
- **"Nearly caught up" is not a byte threshold per group.** After a cut of 10 s, each of 500 groups lacks only about
  50 KB. With a threshold they would all pair at once, and commits would wait for 25 MB. A group pairs when its stream
  has reached the end of the log and the follower has flushed that point.
- **Initial replicas start unverified.** A disk that was rolled back to before the creation of its replicas looks like
  a new one, and would otherwise vote with an empty log. It costs one register read per replica at `cluster init`.
- **Expired producers leave a marker in the key index.** R16 forbids mistaking an expired producer for a new one. A
  watermark over ordered producer IDs needs no storage, but one client that picks a large ID would lock out all others.
