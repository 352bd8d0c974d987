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
