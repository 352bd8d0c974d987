# Batched reads of node records

## Problem

On one copy, each write waits for a read of its node's record (T2). A node with 500 writes/s batches nothing, so the store got one linearizable
read per write. On 600 separate machines a commit took 37 ms against 5.3 healthy, 72 ms on etcd, and 334 ms at 1,950 nodes. The CAS service answered
30,000 reads/s with 1.2 busy cores. Two things limited it:

- Followers forwarded each read, so the leader's machine received all of them, and a forwarded read took three round trips.
- The nodes slowed down only above twice the lowest latency plus 2 ms, and by at most 6 ms. The rest of the overload became a queue. A model of that
  rule with one queue of 30,000 calls/s gives a wait of 41 ms, against the measured 38.

## The limit

A write waits for a round trip to the witness's site, one between two store processes, and half of its node's spacing. If N busy nodes call machines that
receive C requests per second, that spacing is at least N / C. So the limit is `2 × round trip + N / 2C`, whatever the rate of writes.

| Case | N | C | Limit of the wait |
|---|---|---|---|
| 600 nodes, tunnelled network with a round trip of 2.3 ms | 300 | 55,000/s, measured | 7.3 ms |
| 2,000 nodes on that network | 1,000 | The same | 13.7 ms, or 8 to 10 with 32 relays |
| 2,000 nodes, 1.5 million writes/s, round trips of 1 and 0.2 ms | 1,000 | 300,000/s: 12 threads at the 38 µs below. Calculated. | 2.9 ms |

## Design

| Question | Option | Verdict |
|---|---|---|
| A follower's read | Forward the batch to the leader's read index | Two round trips between the processes. |
| | A read index, and the follower's own state | One round trip, but it then waits for its own flush and apply, which a storm delays. |
| | **The leader's applied state, and the follower's own vote** | One round trip from any process. It passes neither Raft's task nor a disk. The leader looks up each key, which is far cheaper than a packet. |
| Source of that vote | Raft's metrics | They can follow the reply that grants a vote. The log store has it before. |
| Message of a node | A compact binary frame | The request of 0.6.0 is one small packet already. Keeping it lets old nodes gain, and needs no negotiation. |
| Start of a batch | A limit on batches in flight | They bunch, and one lost reply blocks a slot. Instead a batch starts a quarter of a round trip after the last. |
| Relay to CAS service | Ask the leader and a follower in parallel | Linearizable, and one round trip less. But it answers while the processes are cut from each other, [which was a bug before](../bugs/witness/relay-answers-without-majority.md). Not built. |
| | **An ordinary read** | The same code serves etcd. |
| Relay to etcd | Any member | A follower needs a further round trip. The status that names the leader can be denied, so a relay takes the member with the lowest latency. |
| Trust in a relay | As in the store | A relay for another store would stop the node. So it only confirms stamps and identities that the node has exchanged with the store. |
| A slow relay | A timeout, or a second read for each probe | A slow store would get the reads of all nodes on top. A relay is slow only if the node's own, budgeted read overtakes it. |
| What a node paces by | The whole latency | Fewer reads do not shorten a batch, so that only adds waiting. Replies name their service time, and the node subtracts it. |

The first version left a relay as soon as that read was answered. A stall of etcd ends both reads at once, so all nodes would have left their relays together.
That was found by reading the code after the etcd run below, and is not proven to be its cause.

### Pacing

A throwaway model: 300 nodes with 500 writes/s, 6 ms without a queue, and one queue of the given capacity. The wait's p50 / p99 in ms.
`overload_becomes_larger_batches_instead_of_a_queue` runs the real guard in the same model.

| Spacing | Unlimited | 90,000/s | 60,000/s | 30,000/s | 1,000 nodes, 1.5 million writes/s, 200,000/s |
|---|---|---|---|---|---|
| 0.6.0 | 6.4 / 8.1 | 12.6 / 15 | 19 / 25 | 41 / 57 | 21 / 27 |
| Eight times the queueing delay | 6.4 / 8.1 | 10.3 / 20 | 16 / 30 | 23 / 43 | 17 / 38 |
| The same, smoothed over 400 ms | 6.4 / 8.1 | 8.7 / 12 | 10.1 / 16 | 13.9 / 22 | 10.3 / 16 |
| **That, plus the current delay** | 6.4 / 8.1 | 8.7 / 13 | 10.4 / 15 | 13.7 / 19 | 10.6 / 15 |

The second row was our first guess, and oscillates: the feedback takes a round trip, so an immediate factor above about 1 is unstable. The current delay
shortens the start of an overload, whose p99 is 47 ms instead of 58 at 30,000/s.

## Results

### Separate machines

`measure_records` with 299 nodes on 13 machines, and three eight-core store machines on a tunnelled network, at `ccfd5209`. One run each, in ms.

| Store | Writes/s | Calls/s | Wait: p50 | p99 | In service: p50 |
|---|---|---|---|---|---|
| CAS service | 7,800 | 8,800 | 4.5 to 5.2 | 12 to 23 | 2.7 |
| | 30,000 | 28,000 | 5.8 to 6.5 | 26 to 36 | 3.5 |
| | 75,000 | 47,000 | 9.1 to 10.7 | 21 | 5.1 |
| | **150,000** | 55,000 | **9.7 to 11.9**, and 14.3 in a repeat | 22, and 36 | 5.1, and 7.8 |
| | 455,000 | 48,000 | 11.7 to 13 | 37 | 5.4 |
| With 6 relays of four cores | 7,700 | | 9.7 | 40 | 7.3 |
| | 150,000 | 58,000 | 12.3 to 15.6 | | 7.0 to 8.0 |
| etcd 3.5.30 with TLS, a relay on each of its machines | 7,800 | | 19.5 | 150 | 12.7 |
| | **150,000** | 20,000 to 26,000 | **31 to 47** | 165 to 330 | 18 to 20 |

**Both miss their targets**, which need a wait of 7.2 ms with the CAS service and 11.4 with etcd. The wait with the CAS service was 38 ms, and now hardly depends on the rate.
A CAS process used about one core, and the two tunnel processes of its machine 1.2. We take the tunnel for the limit, at about 18,000 reads/s per machine.
The 12.7 ms of an almost idle etcd are not explained. The suspect is the 400 record writes per second, behind whose flushes its reads wait.

### One machine

`scripts/run-with-store` with `measure_records`, three alternating runs of 2 s on 32 shared cores. Both sides have the new pacing, and only the servers differ.
All clients shared one runtime, which limited the load, so the rates are lower bounds and the waits include the clients' own queue.

| Measurement | Servers of 0.6.0 | `d6bdf745` |
|---|---|---|
| CAS service, 300 nodes, 150,000 writes/s: p50 of the wait (ms) | 3.5, 5.7, 5.4 | 1.8, 2.5, 2.0 |
| 1,000 nodes, 1.5 million writes/s | 11.7, 16.0, 13.9 | 9.0, 11.4, 10.8 |
| Unpaced reads per second | 133,000, 85,000, 106,000 | 165,000, 120,000, 145,000 |
| CPU of all three processes for such a read: user, kernel (µs) | 35 to 37, 23 to 27 | 17, 20 to 24 |
| TCP segments for such a read | 2.3 | 2.1 |
| etcd with TLS, 300 nodes, 150,000 writes/s: p50 (ms), now with three relays | 19, 28, 27 | 8.8, 11.1, 3.4 |
| CPU of etcd for each read of a node (µs) | 610 to 690 | 54 to 93 |

**A read costs 38 µs, not the few that we aimed at.** No function has over 4% of a process's time, and half of it is in the kernel. The rest is spread over allocations,
channels and the scheduler, which move each request between threads. Eight threads instead of four changed nothing at this load.

### The storm

With TLS, a write to etcd no longer has the second condition, the previous value and the read that guard against flipped bits. `measure_store`, the best of three
storms in each of three runs: 40,000 CAS took 0.55, 0.79 and 0.97 s instead of 1.4, 1.7 and 1.8, and 4,000 took 83, 93 and 117 ms instead of 125, 145 and 197. The first
storm of a run, on new connections, took 1.1 to 2.3 s instead of 2.0 to 2.8.
A storm still delays the reads of etcd, which wait until it has applied every committed entry. Those of the CAS service share only the lock of the map with it.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A node keeps a tested connection to its relay. In an election of the store, a batch takes the path of other requests after 150 ms. |
| One copy with a tail | The case itself. A write without a holder needs a write of the record, which is not batched. |
| A move or rebuild | An empty disk has a new record key. The first write of that key resets what a relay may confirm. |
| A forced recovery and its repair | Its new identity version is in the next batch. Behind a relay, the node takes it from its own read. |
| Backup and restore | A restored store returns an older record. The node repeats that read at the store, and R17 decides as before. |
| Retention | None. |
| A full disk | The node writes no record then, but keeps reading it, and so keeps its relay. |
| Access lists | None. The role `relay` may now read records and identities, which hold no data, and nothing else. |
| A wrong clock | No rule reads a wall clock. The service time is a difference on one machine. |
| The rolling upgrade | A process of 0.6.0 refuses `quorum_read`, and the batch is forwarded, which costs a round trip. A node of either release fails the test of the other's relay, and calls the store. |

The tests cover elections of the store with wiped and restored directories, also beside processes of 0.6.0, a forced recovery behind a relay, a relay for another
store, and faulty relays in a cut. Two thirds of the simulation's seeds have relays, which covers the other rows only at random. Relays and nodes of different releases had one manual run.

## What remains

[Later work](parallel-relay-reads.md) has done the first, second and fourth item, and has replaced the timeout after which a node left its relay.

1. On the tunnelled network, 1.8 times the healthy latency needs many relays and two round trips. If the leader replied to the relay directly, after a follower
   has passed the batch on, a read would take 2.5, and would still need a message between two processes.
2. etcd needs a run with relays on machines of their own. If record writes delay its reads, relays could merge those writes into one transaction per 50 ms.
3. A front end with one runtime per thread would keep a request on one core.
4. Tokio's timers start a batch up to 2 ms late when no further request arrives.
