# The floor, and the comparison with etcd

## Problem

Absolute latencies depend on the machine and its disk. To know how much is ours, we need the least that two round trips and
two parallel flushes cost at the same rate on the same machine.

## Design

The relay has no messages. A connection is a stream of bytes, and an acknowledgement is the count of the bytes that are durable.
A reader thread forwards what it reads and adds it to a buffer. A flush thread writes the buffer with `O_DIRECT` and `O_DSYNC`
into a preallocated file, and whichever thread completes the second copy writes the acknowledgement itself. Each relay has one
follower, which is the best case for batching.

## Measurements

One 32-core AMD EPYC virtual machine with nothing else running; all processes share one virtual disk. Median of three runs of
4 or 5 s, with the range.

| Load | Variant | p50 ms | p99 ms |
|---|---|---|---|
| payments.toml, 8 relays | One flush at a time | 1.46 | 3.75 (3.63 to 6.01) |
| | Two overlapping flushes | 1.77 | 5.50 (5.21 to 5.92) |
| | Four overlapping flushes | 2.24 | 6.49 (5.50 to 9.31) |
| | twinlog at that commit, in the same runs | 2.27 | 3.81 (3.76 to 22.5) |
| peak.toml, 4 relays, 750,000/s | One flush at a time | 1.65 | 3.56 (3.46 to 3.83) |
| peak.toml, 4 relays, 1,200,000/s | One flush at a time | 1.72 | 3.68 (3.57 to 3.73) |

The highest p99 of most rows is from one run in which the host withheld the CPUs for 66 s in total.

We expected overlapping flushes to win, because a write then need not wait for the flush in progress. They lose here: more
writers make each flush of the shared disk slower. One flush at a time is the default. `--flush-threads` stays, because a node
with a disk of its own may gain from it.

The floor hardly depends on the rate, so it is the disk's flush time: a write waits for the flush in progress and then for its
own, on the slower of two relays. twinlog's p99 is at that floor, and its median was 0.8 ms above it.

The relay is not cheap in CPU: 14 cores at 1.2 million per second with its clients, 80% of it in the kernel, because it wakes a
thread for each packet. With one core per node, an event loop might give a lower floor. That was not tried.

## etcd

etcd 3.4.16 with three members on the same machine and disk, puts sent straight to the leader, in turn with twinlog.

| Offered per second | etcd p50 / p99 ms | twinlog p50 / p99 ms |
|---|---|---|
| 2,000 | 1.68 / 3.43 | |
| 5,000 | 2.27 / 6.88 | 1.14 / 2.08 |
| 10,000 | 2.69 / 13.0 | |
| 20,000 | Overloaded: 17,200 to 20,600 answers per second, with misses | 1.40 / 2.33 |
| 150,000 | | 2.27 / 3.81 |

etcd holds p99 under 10 ms at 5,000 per second and not at 10,000. The comparison is not like for like: etcd is one group with
three copies and a unary call per put, and twinlog has 4,000 groups on 8 nodes with two copies and batched calls.
