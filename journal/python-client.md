# 50,000 payments per second from one Python process

## Problem

That rate leaves the interpreter 20 µs per payment. The package fell seconds behind there, and held 20,000/s.

## Options

`clients/python/benchmark.py` for 3 s against eight nodes, on a 32-core machine that was busy with builds (load average 70 to 85).

| Variant | Rate | Interpreter's thread (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| A task for each payment. The calls of one loop iteration share a wake-up of the client's thread. | 30,000 | 27 | 25 | 94 |
| `submit_append`, with a callback instead of a task and a future | 50,000 | 13.1, 10.9, 11.2 | 9.5, 7.2, 14.8 | 162, 33, 73 |
| And mimalloc in the extension (chosen), alternating with the row above | 50,000 | 11.3, 11.1, 9.1 | 4.0, 4.4, 5.4 | 14, 15, 19 |

The task and its future take about 14 µs, so no change below `await append` reaches the rate. The shared wake-up was not timed by itself.
The allocator came from a profile in which a fifth of the samples were in the C library: each thread frees what the other has allocated.
Before it, an idle 8-core machine that also ran two nodes took 17 µs, and had a p99 of 6 and 9 ms at 30,000/s and 31 to 151 ms at 50,000/s.

The benchmark changed too: it draws its accounts before the run, and freezes those objects for the garbage collector.

On a quiet machine at `fcda01f`, `benchmark.py --rate 50000` had a p99 of 88.9, 109.2 and 51.8 ms, for an unknown reason.
`--rate 20000 --tasks` had 3.7, 4.0 and 9.7 ms.
