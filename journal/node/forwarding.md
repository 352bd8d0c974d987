# Forwarding to a leader that may be unreachable

## Problem

A node forwarded through the Rust client, which retries until the deadline. In a rack cut, a payment of a generated client
lost its whole timeout of 2 s at each node on the wrong side. With four nodes and the loop of 0.2.0, 32 of 64 payments took
2 to 4.1 s, three seconds into the cut. A subscription at such a node delivered nothing and did not fail.

## Options

| Option | Verdict |
|---|---|
| Use the shard's suspicions | Not built. At 600 nodes a shard watches about 13 peers, and forwards to all 599. |
| Fail a call after a short silence of the leader | Not built. On a busy machine a healthy process pauses for 100 ms often. Each false alarm would give an append without a key an unknown outcome, and 600 links per node would each need a jitter estimate. |
| Send the call itself to the other replica after a short silence | Not built. It is safe only with a key, it doubles the load of a slow leader's group, and first attempts would often return `deduplicated`. |
| Ask the other replica (chosen) | Its detector decides the failover anyway, so a call fails only when there is one. The first threshold can then be low (40 ms), because a false alarm costs one small read. |

The same 64 payments now take at most 293 ms in a debug build, of which 200 ms are the old loop's two sleeps.

The forwarder no longer uses the client library. A call is one `async` loop over its attempts, and needs none of the
library's producers, congestion windows or assigned generations. It passes `OVERLOADED` on instead of retrying.

A rack that reaches neither the other rack nor the witness cannot ask anybody. There the shard ends the calls that may be
forwarded. It still holds those with `no_forward`, since the Rust client watches both replicas, and bouncing it between
them would lengthen the stall behind a slow witness.

## What went wrong on the way

- The other replica first reported "no contact" whenever it had no connection to the leader. After a crash that is true a
  moment before it suspects the leader and campaigns, so a subscription ended in an ordinary failover. It now reports its suspicion.
- A `Batch` call that the shard had refused was admitted again, and if that failed, the shard's `NOT_LEADER` reached a client
  that had allowed forwarding. The audit found it.

## Fields that a node does not know

A returning node of 0.1.0 forwarded appends without their idempotency key. Passing unknown fields on would only move
the problem to the leader, so every node refuses them, by one walk over the request with the descriptors of `log.proto`. The
walk replaced the code that counted elements. Since nothing is dropped, the forwarder encodes the decoded request.

A forwarding node names itself in its user agent. Older ones do not, but with TLS their certificate has the role `node`,
and 0.2.0 differs from 0.1.0 by setting `writer`. Without TLS, their streams are those of an old client, byte for byte.

## Relays above 64 nodes

Every node had a link to every leader, which makes 4 million connections at 2,000 nodes.

| Option | Verdict |
|---|---|
| Close the least recently used link | Destinations are uniform, so most calls would wait for a handshake. |
| Direct links to the first 64 destinations, and relays for the rest | The leader of a busy account would still accept a connection from every node. |
| **The grid of `credit-delivery.md`** | Chosen. The entry node sends the call with forwarding allowed, and the relay runs the usual search, so no message changed. It costs a hop, which `limits.max_mesh_nodes` trades against connections. |

The group's primary selects the relay, so a failover changes no route of an entry node. In a rack cut, a relay also connects to the peers of its destinations.
If a relay reaches no leader, the entry node asks the second relay. Relays need format version 5.
An append without a key or a producer now has one more node whose failure makes its outcome unknown.

One quiet run each of `scripts/measure-cluster-changes BINARY forward --nodes 150 --groups 1000`, on loopback, where a hop costs little:

| | Accepted connections per node, mean and maximum | p50 / p99 (ms) | Heap per node (MiB) |
|---|---|---|---|
| Mesh, still growing | 128, 142 | 3.1 / 9.2 | 14.9 |
| Grid | 28, 33 | 2.6 / 4.1 | 8.6 |

## Idle links

A link stayed open for ever, and one to a dead node dialed five times per second. It is now closed after 10 to 20 minutes without a call. A shorter
timeout would put a TLS handshake in front of many forwarded calls of a large cluster, where each link is used rarely.
