# Where the tail came from

## Problem

At 150,000 writes/s, p99 was 6 to 7 ms healthy, 9 to 15 ms on one copy and 8 to 40 ms during catch-up, with a floor
below 4 ms. Profiles showed nothing, because they average. Earlier attempts had guessed at the disk and at probes.

## Method

A temporary build logged every section of the event loop, every WAL write and flush and every probe that took over
1.5 ms, with the thread's CPU time, page faults and involuntary context switches. Those three tell computing from
waiting and from preemption. A dump of each call's latency and node told one slow node from a slow machine.

The figures are from an otherwise idle 32-core machine, with the variants in alternation. A run whose virtual CPUs waited
for their host (the `steal` column of `/proc/stat`) is marked, because that alone raises p99 to 20 ms.

## Cause 1: the allocator returned memory on the shard's thread

Each node had one stall of 5 to 13 ms per checkpoint, all CPU time, without page faults. mimalloc returns freed memory
after a second, on whichever thread allocates next, and a checkpoint frees 60 MB. Without purging, the 32 stalls above
4 ms in 13 s became none.

| payments.toml, 10 s | p99 (ms) | p99.9 (ms) | Largest node (MB) |
|---|---|---|---|
| Purging | 7.8 (host contended), 4.6, 4.6 | 13.8, 9.9, 9.7 | 178 to 194 |
| No purging (chosen) | 4.8, 4.1, 3.6 | 6.6, 13.1, 6.7 | 208 to 233 |

Without any purge, ten minutes of long-bursts.toml reached 980 MB of the 1 GB budget, against 661 MB before. So a thread
of its own purges above two thirds of the budget: 754 MB in a run of 330 s. `node-speed.md` and `huge-pages.md` had both tried this setting
and rejected it, from a few runs of p99, in which the second cause presumably hid the gain.

## Cause 2: a shard on the CPU of the disk's interrupts

On one copy, single nodes were slow for 20 to 100 ms while no section took long. Their probes came back late, so we
suspected the witness, then the scheduler, then TCP.

| Guess | Test | Result |
|---|---|---|
| The witness's threads wait for a CPU | Wake-up to run, from `perf record -e sched:*` | At most 1.7 ms |
| BBR, the machine's congestion control, paces small messages | Reno on every socket | Solo p99 46 and 7.5 ms against 19 and 10. On separate machines, p99 47 and 55 ms against 58 and 53. Not kept. |
| A hop of the probe is slow | A timestamp at each hop | Every hop within the slow node took 2 to 8 ms |

The slow shard had six involuntary context switches per millisecond. The virtual disk has one queue, whose interrupts
and flush worker all run on CPU 31: about 25,000 a second. The kernel is built without interrupt time accounting, so its
scheduler took that CPU for idle, and kept placing shards there. `taskset -c 0-30` removed the spikes.

A process now reads `/proc/softirqs` at its start, and leaves out a CPU that has completed most block requests. With a
queue per CPU there is none. Following the interrupts at run time, or moving a thread that is preempted often, would also
cover network interrupts, but needs a control loop, and no measurement asked for one.

| p99 (ms), three runs | All CPUs | Without that CPU (chosen) |
|---|---|---|
| payments.toml | 7.9, 3.9, 4.2 | 3.8, 3.5, 3.9 |
| payments.toml, p99.9 | 15.7, 5.9, 19.2 | 4.9, 5.0, 5.6 |
| rack-cut.toml on one copy * | 6.6, 14.6, 16.5 | 3.1, 3.2, 3.3 |
| The same, worst second after the failover * | 14, 112, 52 | 4, 4, 4 |
| payments.toml with a client thread * | 6.6, 6.1, 10.7 | 3.4, 3.4, 3.5 |

\* The two columns are from different machines of one kind, and did not alternate.

This is probably also the node that was "slower than the others for seconds" in `node-speed.md`. The benchmark's clients
and the floor avoid the CPU too. The floor's p99 fell with it, from 3.7 and 4.3 ms to 2.2, 2.3 and 2.7.

## Cause 3: the size of a catch-up round

A round of 128 KiB is 400 entries, and a node has four peers. The rate is the same in both rows.

| Round | Catch-up p99 (ms) | Worst second (ms) | Paired after (s) |
|---|---|---|---|
| 128 KiB | 14.4, 8.6, 8.5 | 17, 10, 9 | 2.7, 2.7, 2.6 |
| 32 KiB (chosen) | 7.3, 7.3, 7.7 | 8, 7, 8 | 2.4, 2.9, 2.5 |

Before cause 2 was removed, the same comparison showed nothing, and neither did turning bulk transfers off.

## Fewer wake-ups

Each row adds one change to the first, on payments.toml.

| Variant | p50 (ms) | p99 (ms) | CPU per write (µs) |
|---|---|---|---|
| Causes 1 and 2 removed | 2.27, 2.16, 2.26 | 3.8, 3.5, 3.9 | 62 |
| The event loop polls for 300 µs before it sleeps (commit `26bf658`) | 2.03, 2.18, 2.10 | 3.6, 3.8, 3.7 | 63 |
| The WAL thread polls too | 1.85, 1.97, 1.87 | 3.4, 3.6, 3.4 | 69 |
| A client thread (chosen) | 1.90, 1.97, 1.93 | 3.4, 3.4, 3.5 | 85 |
| A client thread, and the event loop polls | 1.70, 1.78, 1.78 | 3.2, 3.3, 3.3 | 94 |

Polling looked better before cause 2 was known (p99 3.5 and 3.3 ms against 4.1 and 3.6), presumably because a thread that
never sleeps is never placed anew. It would burn a whole core from a few thousand writes/s on, for 0.1 to 0.2 ms. The client
thread costs nothing when idle, and also raises the peak rate.

## What is left

Without a client thread, sends are 38% of the shard thread's time at this load, and receives and `epoll` 16%: on loopback
the sender also runs the receiver's TCP and wakes it. The rest of the tail is the disk, which stalls all nodes at once for
3 to 20 ms a few times a minute.

The final runs are in `release-comparison.md`. Their p99 is 1.6 to 2.1 times the floor's, because the floor gained more than
the product. Two of three had one second of catch-up above 10 ms, which the runs above did not have. They had the client
thread, which those lacked, but no run tested whether that is the cause.
