# The cost of R9's probes

## Problem

Promise 4 makes every acknowledgement on one copy wait for a probe that was sent after its write arrived. The probe rate
trades the store's load and the node's CPU time against that wait.

## Spacing

This is 0.2.0. `relays.md` has what replaced the fixed budget.

| Option | Verdict |
|---|---|
| One probe in flight | A write waits up to two round trips. Not built. |
| `node count / probe_budget` only | 80 µs at 8 nodes, which is 12,500 probes/s per node for a wait that the flush hides anyway. Not built. |
| The largest of that, 0.5 ms and a sixteenth of the round trip | Chosen. At 8 nodes the cluster sends 13,000 probes/s at 1 ms and 2,500 at 50 ms. |

## Measurements

`scripts/measure-contact-grace WORKLOAD DELAY_MS GRACE` on an otherwise idle 32-core machine, all processes on one disk. The
8 nodes run `rack-cut.toml` at 150,000 writes/s, and the 600 run `many-nodes.toml` at 5,000. Latency is on one copy, in ms.
The first row has four runs, and the others one each.

| Nodes | Store distance | Default: p50 | p99 | Probes/s | `contact_grace = 500ms`: p50 | p99 | Probes/s |
|---|---|---|---|---|---|---|---|
| 8 | 1 ms | 2.1 to 2.6 | 5.1, 6.6, 8.8, 12.6 | 12,300 to 13,300 | 1.3 to 2.0 | 3.2, 3.4, 3.9, 5.8 | 33 to 36 |
| 8 | 10 ms | 11.3 | 14.2 | 10,350 | 1.4 | 5.5 | 64 |
| 8 | 50 ms | 52.9 | 62.8 | 2,459 | 1.5 | 8.0 | 208 |
| 600 | 1 ms | 2.0 | 69.5 | 4,536 | 1.2 | 7.4 | 1,305 |
| 600 | 10 ms | 11.0 | 27.6 | 4,437 | 1.1 | 15.4 | 1,267 |
| 600 | 50 ms | 51.0 | 80.7 | 4,533 | 1.1 | 51.6 | 1,388 |

- The median is the store's distance plus 1 to 3 ms, so there is little left to gain there. The default's p99 at 8 nodes and
  1 ms is 1 to 9 ms above that with a grace. Where that tail comes from was not found: a probe alone has a p99 of 0.4 ms.
  It was found later, and had nothing to do with probes (`tail-latency.md`).
- The cut of these runs lasts 6 s, and the 600-node p99 includes the end of the storm. In three runs with a 10 s cut, each
  second after the storm had a p99 of 8 or 9 ms with the default at 1 ms. The 6 ms spacing accounts for most of that.
- At 600 nodes each node has 8 writes/s, so nearly every write needs its own probe, and the budget is far from used.
- We expected a grace to remove the distance from p99 at any size. It does not at 600 nodes: a node that has had no write for
  500 ms has no recent reply, and its next write waits for a probe. At 250 writes/s per node such a gap is very unlikely.
- A first series at 600 nodes had a p99 of 138 to 379 ms with and without a grace, and is left out of the table. The likely
  cause is that the report then counted part of the failover as the solo phase.

## Two round trips removed from the stall

The first probe used to open its connection, and was requested only after the fence had succeeded. The connection is now
opened with the node's first store request, and the probe runs beside the fence. At 50 ms the stall was 399 ms before.
The two changes were not measured by themselves.

## What may answer a probe

`etcd grpc-proxy` answered the serializable read from its cache after etcd was dead. A CAS process or an etcd member that had
lost its majority answered from memory for a second or more, and an HTTP cache could keep the 404 of the fixed S3 key.

| Backend | Option | Verdict |
|---|---|---|
| CAS | A linearizable read | Every election would fail probes for 0.5 s. Not built. |
| CAS | A shared ping to both other processes | Chosen. |
| etcd | A serializable read of a new key | Leaves the window of a cut-off member. Not built. |
| etcd | A serializable read in a transaction, which the proxy passes on | Built as the health check, and removed: above its quota etcd refuses even that, so solo groups stopped acknowledging. |
| etcd | A linearizable read | Chosen. |
| S3 | A new random key for each probe | Chosen. The request is otherwise the same. |

`measure_store --nodes 600`, old and new alternately, three runs each, all on one machine with a load average of 35 to 49 on 32 cores.
The tails mostly show that load. In ms:

| Store, probes/s | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|
| CAS, 10,000 | 0.21, 0.24, 0.36 | 1.8, 1.9, 4.8 | 0.40, 0.44, 0.45 | 1.4, 4.6, 5.3 |
| CAS, 100,000 | 0.5, 3.1, 3.3 | 7, 22, 22 | 0.6, 0.6, 1.4 | 3.0, 3.2, 13 |
| CAS, 100,000, with a task and a timer for each probe | 0.5, 0.7, 6.4 | 11, 12, 41 | 0.8, 8.6, 140 | 4.7, 55, 818 |
| etcd, 5,000 | 0.5, 0.8, 0.8 | 1.8, 4.0, 7.4 | 1.4, 2.7, 5.9 | 9.9, 15, 28 |
| etcd, 10,000 | 0.6, 0.9, 1.0 | 7, 12, 15 | 2.5, 5.0, 19 | 18, 39, 108 |

The first CAS version is the third row, and was replaced by one queue. In an earlier series etcd fell behind at 10,000/s in two
of three runs, with a median above 1 s, so its default budget is now 5,000.
