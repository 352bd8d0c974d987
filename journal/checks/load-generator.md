# The load generator

## Problem

The generator must offer 1.2 million calls per second beside the nodes, and must not add to a p99 of a few milliseconds.

## Decisions

**A timerfd for pacing.** Tokio's timers round up to 1 ms, which is about half of the median latency. Each load thread waits
on a timerfd in its own single-threaded runtime, so the timer, the client and its sockets need no hand-off. It wakes at
most every 100 µs and sends all that is due. The wait counts as latency, in the floor too.

**The history is the only measurement.** A thread appends 48 bytes per call, and the percentiles are computed afterwards.
Merging machines is then concatenation, and a phase can be defined by a time that is known only at the end.

**The history is reserved up front.** It was a growing vector at first. Each doubling copied it on the load thread, and in a
10-minute run the last copy would have been hundreds of megabytes. Found by reading the code; its effect was not measured alone.

**A fast client uses several threads.** We guessed that a call would cost about 1 µs. Measured with `perf` on a busy machine,
it costs 6.7 µs at 100,000 calls per second per thread: about a quarter in the kernel, most of the rest in the client library's
state for 4,000 groups, and roughly a tenth in drawing and recording. With 8 threads:

| Target | Offered | Result (quiet machine, three runs) |
|---|---|---|
| Bare relays | 1,200,000/s | All answered, p99 3.6 to 3.7 ms |
| twinlog | 1,200,000/s | 713,000 to 828,000/s succeeded; calls were sent 420 to 570 ms late at p99 |

So the generator was part of the limit. Splitting a client's arrivals between two threads would double the connections and
halve the batches that nodes see. Instead each thread draws all of the client's operations and sends those of its own share
of the nodes. The requests and the connections stay the same.

## The harness as a load of its own

At 600 nodes, polling every node's status each 50 ms was up to 12,000 calls per second beside a workload of 5,000, and each of
32 collection tasks opened its own connection to every node (16 s to read 100,000 records on a busy machine). The poll interval
now grows with the cluster, and large clusters get one connection per node.
