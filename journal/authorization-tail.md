# The tail of `authorizations.toml`

## Problem

Its p99 was 7.3 to 8.1 ms, against 6.1 to 6.3 for 0.2.0 and a target of 4.5. Gets took 5.2 ms, of which the leader saw 1.9.

## Method

A temporary build stamped each message in memory that all processes shared, and kept a histogram for each stage there. Its switches
were in that memory too, so one run alternated its variants in slices of 2.5 s. All nodes and the load shared 32 virtual CPUs
and one disk. The host withheld up to 8% of the CPU time in some slices, which are marked with *.

## The regression

Each row adds one change.

| Change | p99 of each slice (ms) | p50 | Get p50 |
|---|---|---|---|
| None | Over 20 *, 8.8, 7.5, 8.1 | 3.5 | 1.8 |
| The load stays off the CPU of the disk's interrupts (kept) | Over 20 *, 6.6, 5.4, 6.2 | 3.3 | 1.7 |
| The load keeps freed memory | 16.6 *, 7.1, 6.8, 6.1 | 3.2 | 1.6 |
| Reno instead of BBR | Over 20 *, 9.1, 5.2, 6.7 | 3.1 | 1.7 |
| The client does not coalesce calls | Over 20 *, 9.1, 5.2, 6.9 | 3.0 | 1.6 |
| No `client_poll_interval` (kept, for up to 32 `Batch` streams) | 5.5, 5.2, 5.1, 5.0 | 2.4 | 1.0 |

**The first 2 ms were the load generator's, not the product's.** 0.2.0 kept every command off that CPU (`tail-latency.md`), and a cleanup
had limited the rule to nodes. The product's own loss was the poll interval, which a call pays on its way in and out. Without it the
nodes take about a sixth more CPU time.

## Where the rest is

The last row, in ms. Iterations and flushes are weighted by their duration, as a call that waits for one sees them.

| Stage | p50 | p99 |
|---|---|---|
| The load's timer | 0.09 | 0.31 |
| The client's queue (with coalescing) | 0.03 | 0.13 (0.5) |
| Client to node, and back | 0.13, 0.15 | 0.77, 0.49 |
| gRPC thread to shard, and back | 0.07, 0.05 | 0.41, 0.69 |
| An iteration of the shard | 0.13 | 0.45 |
| A frame to the peer's shard | 0.11 | 0.51 |
| A lookup, for 1% of the calls: wait, and read | 0.05, 0.35 | 0.57, 1.7 |
| The wake-up of the WAL thread | 0.05 | 0.69 |
| **A WAL write and flush** | **0.61** | **2.8** |
| A payment at the leader, and in all | 1.9, 2.4 | 4.5, 5.2 |

A payment waits for the rest of one flush and for all of the next, on the slower of two nodes, so the flush decides the tail.

## What did not shorten the flush

Each by itself. Without a change, the slices of the first series had 5.9, 5.9 and 4.9 ms.

| Change | p99 of each slice (ms) |
|---|---|
| No iteration on a storage thread | 5.5, 11.8 *, 5.2 |
| The shard polls for 300 µs before it sleeps | 5.2, 12.1 *, 6.4 |
| At most one flush per millisecond | 6.0, 9.7 *, 6.0 |
| Checkpoints with direct I/O | 4.9, 8.9 *, 6.0 |
| A scheduler slice of 100 µs on the commit path | 4.7, 6.3, 6.1. It halves the WAL thread's wake-up. |
| `SCHED_IDLE` for the background threads | Over 20 *, 5.9, 4.0 |
| A CPU for each shard | Over 20 *, over 20 *, 4.8 |

The whole second series ran on a contended host, where the flush had a p50 of 1.5 ms and a p99 of 4.9.

| Change | p99 (ms) | Flush p99 |
|---|---|---|
| None | 10.6 | 4.9 |
| Background writes of 128 or 64 KiB instead of 256 | 11.3, 10.6 | 4.8, 5.0 |
| The short slice for the WAL and lookup threads only | 10.5 | 4.2 |
| No background job at all, as an upper bound | 8.9 | 4.2 |

So there the background work was about a sixth of the tail, and the rest was the device's flush and the host.

## Bytes

Each flush wrote the last page of the previous frame again, and padded its own: 4 KiB on a frame of 11 KB. The frame after a large write now
starts a new page, which halves that. Readers have always searched for the next frame. One run of 60 s then wrote 1,964 bytes per payment,
of which 850 went to the WALs. Its slow disk also made a fifth fewer flushes, which explains about 30 bytes.

The first version also padded the small files of a disk that lacks space, and failed seed 1 of `retention_frees_two_disks_that_filled_in_turn`.
That was the known fault of refused offers: of 200 seeds, 3 failed without any padding, 3 with that version, and none with the present one.

## 16 cores

Under `taskset -c 0-15` on the idle machine, even p50 is over 20 ms. All threads together use 12.6 CPUs, while the eight shards run for 3.5 and
wait for 4.0. An iteration takes 9 ms. A shard that is behind never sleeps, so presumably no wake-up ever moves it to an idle CPU.

| Change | p50 (ms) | CPUs for which the shards wait |
|---|---|---|
| None, Reno, `SCHED_IDLE` for the background, or no poll interval | Over 20 | 3.6 to 4.0 |
| The shards have `nice -10` | 7.7 | 2.7 |
| A CPU for each shard | 6.6 | 0.1, but the load waits for 5.0 |
| A poll interval of 1 ms, a load that wakes every 500 µs, and `nice 10` for the background | 6.7 | 2.6 |

Every p99 was over 20 ms. The load alone takes 4.5 CPUs. A client that coalesces more as latency grows showed no gain on a busy machine.

Half of the workload on separate machines of 8 cores, each with its own nodes and load, is overloaded too. Their hosts withheld up to 9% of the CPU time.

| Version | p99 of each run of 8 s (ms), alternating |
|---|---|
| 0.2.0 | 127, 102, 427 |
| 0.3 | 76, 33, 128, 253, 35, 70, 52, 55, 316 |
| The shard sleeps briefly after a preempted iteration, so that it is placed anew | 29, 29, 86, 90, 38, 48, 25, 60, 86 |

The last row wins seven of nine pairs, but is inside the range, far from 10 ms, and costs a system call per iteration. It is not kept.
