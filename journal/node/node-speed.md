# The cost of a write in the node

All figures are from an otherwise idle virtual machine with 32 EPYC cores and one disk, which the nodes and the load
shared. Each is one run of 6 s of `twinlog bench`, with verification, unless several are listed. Single runs differ by
about 5% in throughput and by more in p99, so smaller differences mean nothing.

## Roofline

peak.toml has 4 nodes. At 750,000 writes/s each handles 375,000 replica writes per second: 2.67 µs each on one thread, and
about 2 µs if p99 is to stay low. The bytes need far less: four copies and three checksums of 330 B take about 0.2 µs.
A bare relay holds a p99 of 3.7 ms at 1.2 million writes/s, so neither the disk nor loopback is the limit. The shard's thread is.

payments.toml is the opposite. Its loops are also always busy, but with batches of two or three writes, so system calls
and wake-ups make up the 62 µs per write. That cost falls by itself as the load rises.

## Throughput

The first profile had no hot function. Its top lines were first reads of a group's state: 2,000 replicas per node, each with
about 30 cache lines in separate allocations. Under overload one iteration took a whole backlog, tens of thousands of calls.
That evicted each call's data between its phases, and delayed heartbeats until peers fenced the node.

| Step, at 750,000 writes/s offered | Writes/s | CPU per write (µs) | Single-copy acknowledgements |
|---|---|---|---|
| Before | 443,000 | 10.7 | 49,601, and 439,029 in a run at 450,000 |
| At most 256 calls per iteration, with FIFO turns; inlined command parsing; commit notices spread out | 577,000 | 11.7 | 0 |
| And prefetching 32 groups at a time (kept) | 651,000 | 8.8 | 0 |

The second step's parts were not measured separately there, and the client's overload control arrived with it.

| Tried on top | Result | Decision |
|---|---|---|
| `MIMALLOC_PURGE_DELAY=-1` | 674,000 writes/s, 50 MB more memory. payments.toml: p99 4.4 ms against 4.1. | Not set. A profile on a busy machine showed huge page faults of 10 ms on the shard's thread, but the gain is within the noise. |
| That, and `MIMALLOC_ALLOW_THP=0` | 633,000 writes/s. payments.toml: p99 5.0 ms, 40 MB less memory. | Not set then. `huge-pages.md` reversed that for huge pages. |
| That purge setting, and thin LTO with 4 codegen units | 641,000 writes/s. | Not used. |
| The `crc32c` crate for short inputs | 36 ns for 330 B against 33 ns, in a microbenchmark. | Not used. |
| At least 100, 250 or 500 µs between iterations (payments.toml) | CPU 57, 50 and 43 µs against 62; p50 2.7, 3.0 and 3.6 ms against 2.2. | Not used: it trades latency for CPU that is idle anyway. |

## A thread for the gRPC services

`client_threads = 1` moves HTTP/2, TLS and protobuf off the shard's thread. They are a quarter of its profile, so the guess was a
third more throughput. But every call and reply then crosses cores, and is freed by the thread that did not allocate it.

| Workload | 0 threads | 1 thread |
|---|---|---|
| peak.toml, before the steps above | 443,000 writes/s | 586,000 |
| peak.toml, after them | 641,000 at 8.7 µs | 690,000 at 11.6 µs |
| payments.toml | p50 2.20 ms, 62 µs | p50 2.26 ms, 83 µs |
| hot-group.toml (the right one without huge pages) | p50 3.4 ms, p99 18.4 ms, 23 µs | p50 2.4 ms, p99 5.9 ms, 32 µs |
| hot-group.toml, on another machine | p50 3.1, 3.4 and 242 ms; p99 30, 71 and 914 ms | p50 2.6 ms, p99 56 ms |

The p99 of 5.9 ms did not repeat. The thread was first a switch that was off by default. Once its tail was explained (`tail-latency.md`), it became the default
from 4 CPUs on. At 400,000 writes/s on peak.toml it had a p99 of 11.8, 8.7 and 48.6 ms, against 1,082, 232 and 210 without it.

## Overload

With only a bounded intake, HTTP/2 flow control holds the backlog in socket buffers and in the client, where nobody sees its age.
So a stream reads ahead, and refuses calls that have waited 100 ms. The client library slows down on that refusal.

## Packets

At 250 writes/s per node, a system call trace shows one send and one receive per message, and one flush per write and replica.
Commit notices were the only avoidable frames. All groups sent theirs in one burst every 200 ms. Each now has its own
time, and a group whose log keeps growing sends none. The gain of that was not measured by itself.

## Where that leaves peak.toml

Three runs each, on a later commit and another machine of the same kind:

| Offered writes/s | Achieved | p99 (ms) | CPU per write (µs) |
|---|---|---|---|
| 300,000 | all | 13.6, 24.5, 106 | 17.7 to 19.9 |
| 400,000 | two runs had failed writes | 160, 653, 844 | 13.4 to 13.6 |
| 750,000 | 585,000, 600,000, 659,000 | overloaded | 8.5 to 10.2 |
| 750,000 with TLS | 462,000, 523,000, 608,000 | overloaded | 9.1 to 11.6 |

So the throughput rose by a third or more, but the tail is bad from half of it on. That was not expected. In one run at 400,000, one of the
four nodes had a quarter of the others' iterations and most of the refusals, and no iteration took over 50 ms. That points to
a shard that is slower than the others for seconds, not to a stall. A hyperthread that it shares with a load thread would explain
that, but this was not tested. With 8 nodes, 600,000 writes/s had a p50 of 6 ms and a p99 of 170 ms.

## The cost of a cache miss

On these machines a dependent load takes 64 ns within 2 MB, 171 ns within 8 MB and 325 to 360 ns beyond, and independent
loads take 7 to 12 ns each. The L3 cache, which other tenants share, hardly helps. So 5 µs per replica write are about 20
serial misses, and the lever is to overlap them.

| Change | Result |
|---|---|
| Prefetch the groups of a completed flush, and the ready groups | Overloaded at 600,000/s: 581,000 and 577,000 against 596,000 and 545,000. Nothing by itself. |
| And: a group had 1,368 bytes, of which the prefetch covered 1,024, so its witness state moved to a box; slots are reserved once per checkpoint; the client keeps a group's only call inline (kept) | Overloaded at 700,000/s: 705,000 and 631,000 against 642,000 and 597,000. Two pairs on a shared machine, and the parts were not measured separately. |
| Huge pages, without purging | Loads beyond 32 MB take 200 ns. p50 at 450,000/s was 61 and 13 ms against 128 and 75, but a fault takes 6 ms. Not used. |

## Several shards per node

Several shards over one WAL can at best behave like several nodes, so more nodes give the upper bound without building it:

| peak.toml, without purging, beside a build on 6 CPUs | p50 (ms) | p99 (ms) |
|---|---|---|
| 8 nodes, 500,000 writes/s | 4.3 | 50 |
| 8 nodes, 750,000 writes/s | 27 | 423 |
| 12 nodes, 750,000 writes/s | 20 | 259 |

The nodes then take 10 to 12 CPUs, the clients 10 to 16, and the disk writes 1.2 GB/s of its 1.4. These runs predate the
fix for the interrupt CPU, so the bound is not tight. It was not built: it would multiply the packets and wake-ups that
make up the latency at 150,000 writes/s, and the user's nodes have 250 writes/s.
