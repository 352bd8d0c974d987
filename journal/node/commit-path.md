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
They were merged later, untimed by themselves, with those below.

## The commit path of 0.7.0

Figures are three alternating runs of 5 to 8 s before any fault, on a 32-core virtual machine that ran nothing else. **Its host was busy:** a star marks a run with at least 4% of steal, which raises the CPU time and lowers the bytes.
0.6.0 is 5ea4e595 without LTO, and 0.7.0 is 48d5688a with the padding below. Each version ran its own load generator. No run had a violation.

| Workload | Measure | 0.6.0 | 0.7.0, `release` | 0.7.0, `build-optimized` | Target |
|---|---|---|---|---|---|
| `node-shape` | Node CPU per call (µs) | 736, 645, 699* | 550, 501, 565* | 407, 409, 361 | |
| `transfers-node-shape` | The same | 1,333*, 1,218*, 1,316 | 884, 836, 966* | 662, 648, 768* | 0.6 times: **0.50 to 0.58**. `release` has 0.66 to 0.73. |
| | Bytes per write | 16,500*, 18,600*, 21,900 | 20,300, 20,700, 12,400* | 20,600, 21,100, 18,300* | 0.85 times: **missed**, about 0.95 without steal |
| `peak-payments --rate 1200000` | Calls/s, in thousands | 571, 348*, 485* | | 697, 371*, 615* | 1.4 times: **missed**, 1.07 to 1.27 |
| `transfers-full-rate --rate 400000` | The same | 301, 108*, 269* | 193, 78*, 234* | 161, 143*, 161 | 1.6 times: **missed, and a regression** |

**The regression came from the disk's sustained rate, and from background jobs that fell behind.** [The bytes of a transfer](../storage/bytes-of-a-transfer.md) has the causes, the fixes and the later comparison.

### Each change by itself

| Change | Load | Without | With | Decision |
|---|---|---|---|---|
| Profile-guided optimization with thin LTO | `node-shape`, µs | 612, 651, 669 | 462, 505, 502 | Kept |
| | Saturated payments, 1,000/s | 651, 666, 662 | 721, 681, 760 | |
| Also splitting functions into hot and cold parts | `node-shape`, µs | 462, 505, 502 | 478, 501, 483 | Not kept |
| [Two threads on one CPU](thread-pinning.md) | `node-shape`, µs | 720*, 625, 678* | 555, 512, 517 | Kept from 8 CPUs on. It gains nothing on four. |
| The fields of a commit first in `Group`, no choice of a holder for routine inputs, no step after a flush that commits nothing, the three changes above, and the timer below | `node-shape`, µs, against 0.6.0 and so with all other changes of 0.7.0 | 736, 645, 699* | 720*, 625, 678* | Kept. The gain is within the noise. |
| Postponing a timer whose deadline an answer has cancelled | `node-shape`, µs | 926, 622, 716 | 940, 759, 621 | Kept, for up to 100 fewer wake-ups per second by calculation. No gain is measurable. |
| A cycle of 0.3 ms | 150,000 payments/s, µs | 87, 68, 65 | 68, 78, 71 | Not kept |
| And clients each 1 ms | The same | 87, 68, 65 | 64, 67, 71 | Not kept. p99 was 8.1, 8.6 and 15.3 ms against 11.1, 8.7 and 6.5. |
| | 100,000 transfers/s, µs | 182, 188, 175 | 189, 184, 160 | |
| Padding a small WAL frame to the end of its page | `node-shape`, bytes | 18,640, 19,090 | 18,150, 18,830 | Not kept |
| The code on huge pages, remapped by a preloaded library | 6 nodes on a busy machine, side by side, µs | 960, 642 | 1,102, 679 | Not kept |

`Group` has a fixed order and an assertion on the size of its hot part, instead of a box. That loads the same lines, and `reconcile` can keep its two hot flags. Huge pages from the start were not added, because light nodes would pay 448 MiB.
The host's speed drifted by up to 70% in the series of the cycles and the timer. [experiments/](../experiments) has the cycles and the padding as patches.

The guess for the padding was a tenth of the bytes, since a flush on 600 nodes wrote 9,480 bytes instead of 8,192. It saved 2%, probably because the faster WAL formats more files in so short a run. It also broke a bound on the WAL's size and two simulations.
**Bytes follow the number of flushes:** each writes at least two pages, on each of two replicas, so a faster node batches less and writes more. Only a delay of the flush or one copy of a page would change that.

### Writes from the shard's thread

[wal_aio.c](../experiments/wal_aio.c) flushes 8 KiB in 40 processes, each 400 times per second. The CPU times are per flush, in µs, and include the sleep between two flushes.

| Variant | Process | Kernel workers | Sum | Flush (µs) |
|---|---|---|---|---|
| A second thread writes and flushes, as the node does | 110, 121, 139 | 16, 18, 19 | 126, 139, 158 | 438, 641, 758 |
| The main thread submits a write with `RWF_DSYNC` | 53, 66, 69 | 40, 54, 61 | 93, 120, 130 | 382, 595, 706 |
| The main thread submits the write, and a second one flushes | 93, 89, 118 | 34, 33, 41 | 127, 122, 159 | 428, 453, 705 |

Half of the gain only moves to kernel workers. The rest is about 27 µs per flush. But `io_submit` blocks: on a file system that was frozen for a second, it took 1,119 ms. The event loop answers pings, reads and forwarded calls without its disk,
and the detection of a slow disk relies on that. So it was not built.

### Parity instead of the second copy

[Built later](../storage/wal-parity.md), against this first assessment: a flush of one page writes two either way, so the user's shape gains nothing. Saturated payments on tmpfs completed 767,000, 788,000 and 952,000 per second against 721,000, 681,000 and 760,000 on the disk. That bounds the gain of
writing nothing at 6 to 25%, and parity removes under half of the bytes. A stripe would also survive fewer bad pages than two copies do.

### Where the time goes at 250 writes/s per node

`perf` on 12 nodes of 0.6.0, on a busy machine, with 85% payments and 15% gets. No function of twinlog has over 1.6% of the samples.

| Part | Main thread | WAL thread |
|---|---|---|
| Kernel | 20%: switches and wake-ups 10, the rest mostly TCP | 23%: switches 8, notifying the disk 3, the rest mostly ext4 |
| Tokio, futures, h2, protobuf and the front end | 18% | 1% |
| Shard, consensus, state machine and storage | 15% | 4% |
| Allocation, copies, the standard library and the rest | 11% | 6% |

A call takes 7.3 context switches, 3.1 `epoll_wait`, 3.3 sends, 3.2 receives, 4.1 packets, 1.3 flushes, 2.0 futex calls, 2.9 file writes and 0.4 timer resets. The warm code needs 20 µs, so nearly all of the 640 are cold caches and wake-ups.
That is why the layout of the code and the CPU of the threads gained, and the removal of instructions did not. On this ext4 without a journal, each `fdatasync` also writes the inode, which is 5% of the samples.

An idle node of 40 wakes about 90 times per second: 36 for frames, 20 for its tick, and most of the rest for timers of Tokio. That was not changed.

At saturation the shard's thread has 8% in copies, 7% in the allocator and 6% in reference counts, and the rest is spread over cache misses in storage. The load generator takes as much CPU time as the nodes, so the machine is full.
