# Carrying credits between nodes

## Problem

At 4,000 groups nearly every transfer has a credit for another node, and nearly every channel carries one credit at a time. At 2,000 nodes every node
has credits for every other, so direct links make 4 million connections.

## Options

| Option | Result |
|---|---|
| One routed call per channel, with leader tracking in the node | The first draft of the API, never built. Each credit would cost the front end as much as a payment, and the simulator would not cover the routing. |
| One opaque message per node pair, which the shard routes and repeats | Chosen. The node only has to send or drop. At 163,000 calls/s on 8 nodes there was one message for 10 credits. |
| The link of forwarded calls | Not built. A backlog would delay payments in the same stream. |
| A limit on links, closing the least recently used | Not built. Destinations are uniform, so most messages would pay for a TLS handshake. |
| Two hops through a grid, above 64 nodes | Chosen: at most 49 outgoing links at 600 nodes and 90 at 2,000, by the unit test. The relay is in the sender's rack, so a rack cut stops nothing within a rack. |
| An error from the relay, after which the sender connects directly | Not built. In a rack cut each node would dial the whole other rack. A relay passes the message to one other relay instead, which needs no state. |

The first grid filled its last row by wrapping around. Some nodes then served two columns, with 22 links instead of 17 at 65 nodes.

100 node processes on a busy machine ran 2,000 transfers/s through a crash and a rack cut with no violation or failed call. Their latency says nothing, so the cost of the second hop is not measured.

## Credits must precede calls

The node's queue shares an iteration between groups, and channel messages counted as one group among hundreds. So an overloaded node would accept debits and reject the
messages that complete them. On a busy machine, 150,000 offered transfers/s gave 35,000 answers/s, and payments 130,000. Messages now pass the queue, since the senders' windows bound them.
The gain of that alone is not measured. With it, a saturated quiet machine answered 163,000 calls/s, and sent under 0.1% of the credits twice.

Forwarded calls use the same grid (`forwarding.md`).
