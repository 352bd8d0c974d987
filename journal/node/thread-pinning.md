# The shard's thread and the WAL thread on one CPU

## Problem

At 250 calls/s per node a payment costs 640 µs of CPU time, against 20 µs at saturation. The profile has no hot function: each one pays for its first cache and TLB misses.
On 32 cores with a dozen nodes and other load, `perf stat` counted 7.3 context switches and 1.3 migrations to another CPU per call.

## Options

`node-shape` without its faults, on a 32-core virtual machine that ran nothing else. Each cell has three alternating runs of 5 or 6 s.

| With profile-guided optimization | Node CPU per call (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| The scheduler places the threads | 462, 505, 502 | 1.60, 1.83, 1.64 | 3.5, 4.2, 3.3 |
| `taskset` puts each whole node on one CPU, two nodes on each | 357, 388, 371 | 1.30, 1.44, 1.27 | 3.1, 3.5, 3.0 |

A fixed CPU for the whole process would put merges and lookups in front of commits, and would cap a busy node. So two mechanisms were built behind switches, and timed without the profile.
**The host's speed drifted by up to 70% during this series**, so only the same position in two rows can be compared, and a difference below 10% means nothing.

| Machine | Variant | Node CPU per call (µs) | p99 (ms) | Share of the nodes that are pinned |
|---|---|---|---|---|
| 40 nodes on 32 cores | None | 926, 622, 716 | 8.4, 3.7, 5.2 | |
| | The WAL thread follows the shard's to its CPU before each flush | 846, 583, 670 | 10.7, 4.3, 5.1 | |
| | Both pinned, until they wait as long as they run | 789, 700, 630 | 8.8, 5.7, 4.4 | 0.5 to 0.6 |
| | **Both pinned, until they wait three times as long** | 745, 592, 522 | 8.3, 5.5, 3.7 | 1.0 |
| | None again, with the postponed timer | 940, 759, 621 | 9.6, 4.9, 3.8 | |
| The same, beside 24 processes that each fill a core half of the time | None | 838, 713, 649 | 15.4, 11.6, 7.9 | |
| | Pinned | 828, 722, 632 | 19.8, 8.0, 5.7 | 0.0 to 0.1 |
| 4 cores for each of 6 nodes | None | 912, 766, 544 | 3.9, 2.4, 1.6 | |
| | Following | 823, 788, 538 | 3.7, 2.6, 1.5 | |
| | Pinned | 976, 688, 529 | 4.3, 2.2, 1.6 | 0.8 to 1.0 |
| 2 cores for each 4 nodes | None | 839, 692, 546 | 9.9, 5.5, 3.8 | |
| | Following | 842, 670, 554 | 8.5, 6.3, 3.7 | |
| | Pinned | 773, 639, 549 | 9.6, 6.3, 4.3 | 0.5 to 1.0 |

The rows named "Pinned" have the lower limit of the wait. The guess was that the hand-over between the two threads is what costs. It is the migrations: **a node with its own four cores gains nothing.**

## Decision

A process with at least 8 CPUs pins both threads to the CPU on which the shard's thread last ran, while they use 1 to 50% of a CPU. A thread of its own reads their scheduler statistics every 100 ms.
It unpins them if they are outside that range, or wait twice as long as they run, and then retries after 0.2 to 10 s. A starved thread runs for less than 1%, so it is released too.
The limit of two lies between the measured ones. Smaller machines are left alone, because their p99 may be worse and their gain is within the noise.

Timed by itself in the final form, it took `node-shape` from 720, 625 and 678 µs to 555, 512 and 517. Two of the first three runs had 10 to 17% of steal, and the second pair had none.

So the gain is for machines with several nodes, which include that of the benchmarks. It does not lower the cost of the 600 nodes on four-core machines.
A thread that a pinned one starts inherits its CPU, for up to 100 ms. `taskset -a` on a running node still works, because the process's CPUs are read from the checking thread each time.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A burst above half a CPU unpins the threads within 100 ms. Until then they share one CPU. No rack cut was timed with it, and the process tests of cuts pass. |
| One copy with a tail | The same threads do the work. |
| A move or rebuild | Background threads keep all CPUs. |
| A forced recovery and its repair | None |
| Backup and restore | Read threads keep all CPUs. A test covers threads that start during the pinning. |
| Retention | None |
| A full disk | None. Only `/proc` is read. |
| Access lists | None |
| A wrong clock | Only the monotonic clock is used. |
| The rolling upgrade | Nothing is stored or sent. |
