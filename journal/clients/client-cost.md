# The cost of a call in the client

## Problem

The client library and the load generator took 20 µs of CPU per payment at 400,000/s, and 135 µs with 200 clients. The guess
from reading the code was a mutex, a callback and a timer per call.

That guess was mostly wrong. 20 µs at 50,000 calls/s is a thread that is always busy. It sends whatever has accumulated, so
every saving only makes its messages smaller. With large batches the same code takes 7 to 9 µs per payment. The rest is
the cost of messages, most of it the kernel's TCP path and the wake-up of the node. With 200 clients every call has its
own message and two wake-ups of an idle thread, and half of the time is in the kernel.

## Options

One client at 50,000 payments/s and 8 nodes, which is one client's share of peak-payments.toml. The machine was shared. A third
round is left out, because a slow disk made all batches large.

| Change | Where | Client µs | Node µs | p50 ms |
|---|---|---|---|---|
| 0.2.0 | | 19.9, 19.8 | 149, 138 | 2.2, 1.8 |
| `h2` without tonic, and no timer for a new call (kept) | Library | 19.5, 19.6 | 137, 145 | 1.9, 1.8 |
| + the history is touched before the run (kept) | Load generator | 19.7, 19.3 | 146, 135 | 1.8, 1.7 |
| + a busy connection collects the calls of 0.5 ms (kept) | Library | 18.2, 15.7 | 138, 104 | 1.7, 2.1 |
| The same with 1 ms | Library | 16.2, 14.1 | 115, 109 | 1.8, 1.9 |
| 0.5 ms, and the generator wakes every 250 µs instead of 100 | Load generator | 15.6, 14.2 | 122, 116 | 1.6, 2.0 |

The last row is not kept. It hands the nodes larger batches than the arrivals have, so it would flatter their figures.

## The whole workload

peak-payments.toml for 3 s, in three alternating runs on a 32-core machine that ran nothing else. In the first, its host withheld 2%
of the CPU time.

| Variant | Client µs | Node µs | p50 ms | p99 ms |
|---|---|---|---|---|
| Every call is sent at once | 19.0, 19.5, 19.3 | 40.8, 38.4, 39.0 | 5.8, 3.6, 3.3 | 33.4, 8.1, 7.0 |
| The calls of 0.5 ms share a message (chosen) | 18.4, 18.6, 18.5 | 36.2, 37.0, 37.0 | 4.6, 3.8, 3.6 | 12.5, 7.6, 8.6 |

That is 4 to 5% of the CPU at both ends, for 0.2 ms of p50, and far less than hoped. 7 µs was seen only in runs with latencies of 10 ms or more.
At 800,000/s the load sends on time (p99 delay 1.4 to 1.9 ms) for 15 µs per payment, the nodes answer 719,000 to 758,000/s, and the history is verified.

Not built: a compact table of idle groups. First touches of groups and calls are about a fifth of the 7 µs.
