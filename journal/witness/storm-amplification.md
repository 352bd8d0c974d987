# A large cluster multiplied its own storm

## Problem

At 1,950 nodes a rack cut stalled all writes for 2 s. The fences need about 6,000 requests, which the store answers in about 0.3 s. But for 40,027 fences it got
39,841 probes, 17,722 of them in the first second, and 64,107 register calls ended with an unknown outcome. The tunnels of its machines stayed saturated, its
heartbeats were over 150 ms late, and it lost its leader. Its processes used about one core of eight, so a priority within them could not have helped.

Four timers of a node were shorter than the queue of the first requests, and each expiry sent more:

| Timer | It was | Each expiry cost | It is now at least |
|---|---|---|---|
| Repeat of a probe | 20 ms | A request | 0.1 ms per node |
| Silence of a connection | 40 ms | A health check, and 40 ms later up to three new connections, for each of two sessions | 0.1 ms per node |
| Loss check of a register batch | 150 ms | The check is a read, and overtakes the queued writes. So the node gave its fences up, and read and wrote each register again. | 0.4 ms per node |
| Timeout of the record write of a tail | 50 ms and two round trips | A read, a flush and another write | 0.4 ms per node, and 400 ms on etcd |

The simulator shows only the first and the last. It has no connections, and its store answers in order.

## Options

| Option | Verdict |
|---|---|
| Timers that follow the measured latency | They exist, and adapt only after the first slow reply, by which time every node has repeated its requests. |
| A longer election timeout in the store | It would keep the leader, but not shorten the queue, and delay each real election. |
| A loss check that writes | It would queue behind the fences on the CAS service, but not on S3, and adds a write to a saturated store. |
| **Timers that grow with the number of nodes** | A cluster of up to 100 nodes keeps its timers on the CAS service. At 2,000, a node leaves a hung process after 0.4 s instead of 0.08, and a lost reply to a fence costs 0.8 s. |

## Results

`measure_store --nodes 975 --groups 40000 --probes` ran against three processes in network namespaces, each behind a token bucket of 18,000 packets per second.
`--cluster-nodes 1` gives the former timers. The build had little optimization, and other jobs loaded the machine.

| Timers, six storms each | Fences with a known outcome | Time (ms) | Further connections | TCP segments | Late heartbeats of the store |
|---|---|---|---|---|---|
| Former | 17 to 42% | 573 to 788, without the repeats | 1,729 and 1,904 | 180,000 and 189,000 | 8 and 10 |
| New | 100% | 412 to 544 | 0 | 115,000 and 119,000 | 1 and 2 |

The last three columns are for each of two runs of three storms. At 1,950 nodes on separate machines (ddb3ed25, on faster hosts than before), the cut stalled writes for 302 ms, and each
group made one fence. At 600 nodes, p99 of the worst second was 83 ms with the CAS service and 190 with etcd. So the fences, which are one request per node already, were not merged further.

In the simulator's cut on etcd with relays, the timeout of the record write cut the nodes' requests in the takeover from 645 to 437, and the stall from 618 to 558 ms.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The case itself. A process that exits closes its connections, which no timer delays. |
| One copy with a tail | Only the writes for a tail's first entry and first command have the longer timeout. |
| A move or rebuild, a forced recovery and its repair | Their register calls share the loss check. Commands know no node count, and keep the short timers. |
| Backup and restore, retention, a full disk, access lists | None. |
| A wrong clock | All four timers are monotonic. |
| The rolling upgrade | No message changes. Nodes of 0.6.0 keep their timers. |
