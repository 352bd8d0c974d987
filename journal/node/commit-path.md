# The cost of a payment on the commit path

0.2.0 took 40 µs of node CPU per payment at 400,000/s, 20 µs in overload, and 700 µs at 250/s per node.

*Quiet* figures are three alternating runs of 3 to 6 s on a 32-core virtual machine that ran nothing else, with one disk
for all nodes. *Shard* figures are from `shard_bench`, with the variants run side by side on a busy machine, so only
figures of one row can be compared.

## Roofline

- The two shards execute 24,000 instructions per payment (Callgrind), or about 3 µs. The copies and checksums
  on their threads are under a tenth of that, so they stayed, and storage still verifies each command that it appends.
- A payment touches an estimated 100 cold cache lines. In series each takes over 100 ns, overlapped about 10. So the floor of this
  design is about 4 µs for both shards. They took 7.3 µs, and now take 5.1.
- At 250/s a payment woke threads 13 times, at about 50 µs each, since every wake-up finds its core idle and its caches cold.
  Six are the two flushes: the start of the job, the end of the write, and the end of `fdatasync`. They alone take 230 µs.

## The shard

| Each change by itself, shard figures | Leader before (µs) | After | Allocations |
|---|---|---|---|
| Inline vectors for queries, keys and balances, and an overlay that points into the log | 7.8, 8.3, 9.4 | 7.5, 7.6, 8.4 | 10.7 to 4.0 |
| A key table that can be prefetched, indexing at the commit, batched lookups, and two values of the layout cached in the log | 7.5, 7.6, 8.4 | 5.1, 6.0, 6.0 | |
| Thin LTO (not used) | 4.6, 4.8, 5.0 | 5.0, 5.2, 6.6 | |
| Fat LTO with one codegen unit (not used) | 4.6, 4.8, 5.0 | 4.1, 5.0, 5.5 | |

The instruction count fell by only 2%. The gain is in misses: a lookup followed up to ten pointers, and first indexed the
group's previous entry, which had left the cache by then. Hashing and the fingerprint are 3% of the samples, so they did not
move to the gRPC thread.

| Prefetch turned off, shard figures | With it (µs) | Without | Decision |
|---|---|---|---|
| Of a batch of calls, leader | 4.2, 4.5, 5.9 | 5.5, 6.1, 6.8 | Kept |
| Of its lookups alone, leader | 4.2, 4.5, 5.9 | 4.9, 5.3, 5.9 | Kept |
| Of a frame's groups, follower | 1.2, 1.4, 1.7 | 2.1, 2.2, 2.7 | Kept |
| Of ready and flushed groups, leader | 4.2, 4.5, 5.9 | 4.1, 4.3, 5.2 | Removed |
| Of the arena's next bytes, leader | 4.2, 4.5, 5.9 | 4.3, 4.8, 5.7 | Removed, and restored: the stall that it hides then took over 4% of a real shard's samples in peak.toml |

The prefetch of the WAL buffer went too: a quiet run without the last two and it had the same p50.

## Wake-ups

| slow-node.toml before its fault, quiet | Node CPU (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 0.2.0 | 754, 755, 706 | 1.58, 1.59, 1.44 | 3.0, 2.9, 2.4 |
| The shard's changes, frames written by the iteration, and only its peers visited (not measured apart) | 735, 721, 672 | 1.57, 1.53, 1.42 | 2.9, 2.9, 2.7 |
| And a storage thread runs the iteration for its result, six runs | 617 to 693 | 1.36 to 1.51 | 2.5 to 2.7 |

A queue from which the WAL thread takes its next batch would have moved file switches and full disks out of the simulated
code, and would not have saved the wake-up that sends the acknowledgement. Running the iteration on that thread does both, and
storage is unchanged. It applies only after the loop has slept for 100 µs, so a busy shard stays in one core's cache. Other
thresholds were not tried.

| Not built or not kept | Reason |
|---|---|
| The restart marker in mapped memory | Its write is 0.5% of the samples. A kill between two stores would tear it, and a truncated file would raise SIGBUS. |
| One table of storage timers, and polling only the due parts | `poll_jobs` is 0.6% of the samples at 250/s. Polling everything also hides a forgotten wake-up. |
| Writing sectors instead of pages to the WAL | Built. The test disk has physical sectors of 4 KiB, where a smaller write needs a read, so it changed nothing. |
| Flushes through asynchronous I/O | A kernel worker would wait instead of the WAL thread. That moves two wake-ups out of the process's account, and saves one. |

## Under load

| peak-payments.toml, quiet | p50 (ms) | p99 (ms) | p99 of each second after the first | Node CPU (µs) |
|---|---|---|---|---|
| 0.2.0 | 7.0, 6.6, 6.8 | 28, 18, 16 | 13 to 26 | 39 |
| The changes above | 9.2, 5.3, 4.8 | 136, 104, 105 | 8 to 21 | 37 to 39 |
| With the allocator's default purging | 4.7, 5.0, 4.5 | 107, 71, 58 | 12 to 31 | 39 |
| Without the CPU affinity rule, and without the three prefetches | 6.6, 5.1, 4.7 | 133, 250, 160 | 12 to 273 | 38 to 39 |
| With huge pages (`huge-pages.md`) | 4.9, 5.3, 3.8 | 12.3, 15.9, 9.8 | 8 to 20 | 37 to 39 |

The affinity rule and the allocator setting stay, in the node only.

**The first second** had a profile led by TLB shootdowns, and the first guess was the new key table,
which reads zeroed memory before it writes it. The error codes of the page faults showed otherwise: 220,000 read faults in
`memmove` on a background thread. The key cache started at half of its size, and copied all its mostly untouched rings to
grow after the first checkpoint. It now starts at its full size.

**CPU per payment does not follow the cost of a payment.** At 400,000/s the shard's thread is 97% busy with either version: a
faster iteration takes a smaller batch, and sends a frame to each peer sooner. The gain appears as latency. Reaching 20 µs would
take batches of milliseconds, and `call-batching.md` has what a delay costs. In overload, eight nodes completed 742,000 to
761,000 payments/s at 17.5 µs: 9.8 on the shard's thread, 4.8 in gRPC, 2.7 in the background and 0.6 in the WAL. That the shard's
thread takes twice its time in `shard_bench` is probably due to sockets, TLB misses, and memory that it shares with the gRPC thread.

## Separate machines

Eight nodes with four cores and a disk each, three load machines, and a tunnelled network with a round trip of 2 ms or more.
peak-payments.toml at 300,000/s for 8 s, alternating, with all changes of 0.3 at that time. No call failed.

| | p50 (ms) | p99 (ms) | Node CPU (µs) |
|---|---|---|---|
| 0.2.0 | 45, 47, 35 | 345, 285, 301 | 40, 37, 36 |
| 0.3 | 28, 26, 28 | 252, 126, 141 | 34, 32, 31 |

## Why peak.toml was slower in 0.2.0 than in 0.1.0

Two nodes with peak.toml's 2,000 replicas each, at 130,000/s, twice on each of three 8-core machines. The first machine had
the lowest latency with every version.

| | p99 (ms), first machine | Other machines | Shard's thread (µs) | WAL thread (µs), other machines |
|---|---|---|---|---|
| 0.1.0 | 12, 10 | 48, 22, 59, 53 | 9.1 to 10.8, mean 9.8 | 1.9 to 2.3 |
| 0.2.0 | 14, 15 | 125, 139, 205, 61 | 9.7 to 11.1, mean 10.3 | 1.5 to 1.8 |
| 0.3 | 8, 10 | 31, 32, 42, 27 | 10.2 to 11.9, mean 11.1 | 2.3 to 2.6 |

The regression repeats, and 0.3 is below 0.1.0 in five of six runs. Its cause is narrowed down, not found. The shard of 0.2.0
takes only 5% more, and its page faults are the same (37,000 against 32,000 in 10 s). Its WAL thread does less work, so its
flushes are fewer and longer. That points to background writes, whose pacing 0.3 has replaced. The commits were not bisected.

In overload these blind appends gained nothing: 184,000 to 282,000/s against 180,000 to 298,000 for 0.2.0 in twelve pairs,
while the arena's prefetch was off. The shard's thread took about a fifth more per write, and the background half as much.

## The hot path of 0.7.0

Three changes aimed at cache misses in the profile of `shard_bench`, where `sample_end_offset` had 2% and `prepare_command_header` 1.6%: a prefetch of all 2,352 bytes of `Group` instead of 1,280,
a prefetch of the newest time mark, and the newest end sample inline. **Together they gained nothing, so they were not merged.** CPU time per call in µs, on a quiet machine, alternately:

| `shard_bench` | f320bb68 | With the three changes |
|---|---|---|
| Payments, leader | 6.3, 6.6, 5.9 | 6.5, 6.0, 7.4 |
| Payments, follower | 2.0, 2.1, 1.8 | 2.0, 1.8, 2.2 |
| Transfers, leader | 20.8, 19.5, 18.8 | 21.9, 19.6, 22.0 |
| Transfers, follower | 5.0, 4.7, 4.4 | 5.0, 4.5, 5.2 |

The third run with the changes lost CPU time to the host. The expected gain of about 4% is below the spread of these runs, and the longer prefetch may cost what the others save. They were not timed by themselves, nor on whole nodes.
The next attempt should shrink `Group` instead, and use ten runs. A fourth change skipped a paired leader's step after a flush that commits nothing. It was dropped untimed: two simulations failed with it on a tree that was not tested without it.
