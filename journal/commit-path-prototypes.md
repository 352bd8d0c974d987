# What limits the rate of a node

## Problem

peak.toml had a p99 of 105 ms at 400,000/s, peak-payments.toml saturated at 816,000/s, and a payment took 33 µs of node CPU at
400,000/s and 600 µs at the user's rate. `commit-path.md` had rejected several designs from a profile alone.

## Method

Whole runs differ by more than most changes gain. So commit `03af194` has each design behind a letter of `SHARD_PROTOTYPES`, and
all nodes of a run switch between the listed sets every 50 ms, in a shuffled order. A figure is the trimmed mean of 17 to 35 such
slices, and repeats within about 2%. *Shard* is the CPU time inside both shards for one write, *node* that of both processes, and
*latency* the median of the slices' means at the leader. A queue carries over into the next slice, so latencies differ less than whole runs would.
The machine had 32 cores and ran nothing else, unless a figure is marked *busy*. `7a5da80`, its parent, has all the changes of the next section.

## Why peak.toml queues

The shard's thread is the only one near its limit: 93 to 97% busy at 400,000/s, with 8% of that in the kernel and no wait for a CPU.
The clients' thread is 54% busy. An iteration lasts its fixed cost divided by the share of time that the writes leave, and a write
waits for about five iterations. So near the capacity, a few percent decide between 10 and 100 ms. Two things took those percent:

- **A backlog made each write more expensive.** A long iteration handled all calls and frames first, and sent the groups' entries at its
  end, when they had left the 1 MiB of L2 cache. Those misses were 12% of the samples. Completed flushes had no prefetch, and took 13%.
  A dependent load takes 170 to 440 ns on these machines, and 32 overlapped ones 15 to 25 ns each.
- **Checkpoints came in bursts.** Capturing, releasing and examining 2,000 groups, 32 or 64 in each iteration, took 10 to 25% of the
  thread for 25 to 75 ms, twice for each checkpoint. At this rate a node has more than one checkpoint a second.

| Each change turned off | peak.toml, 400,000/s: shard (µs), latency (ms) | peak-payments.toml, 600,000/s: shard (µs) | Kept |
|---|---|---|---|
| None | 7.79, 4.7 | 10.77 | |
| Groups advance after each batch of 32 inputs (`a`) | 7.91, 5.9 | 11.07 | Yes |
| A flush's groups are prefetched (`b`) | 7.88, 5.4 | 11.09 | Yes |
| The calls of all clients form one batch (`i`) | 7.94, 6.0 | 10.87 | Yes |
| The prefetch for calls (`p`) | 8.30, 6.1 | | Yes |
| Of it, that for the key lookups (`q`) | | 11.28 | Yes |
| The prefetch for frames (`r`) | 8.51, 6.7 | | Yes |
| Of it, that for commits (`t`) | 8.33, 6.4 | 10.71 | Yes |
| The prefetch of the arena (`s`), of the WAL buffer (`d`), and both | Busy, 65 slices: 7.05, 6.89 and 7.19 against 6.82 | Busy, both: 11.76 against 11.46 | Yes |
| The prefetch of a commit's slots in the key table (`e`) | | 11.09. Busy: 10.88 against 11.10. | No |
| No hint for the pointer of an empty vector (`f`) | 7.64, 5.1 | 10.84 | No |
| The prefetch of a stream's pending calls (`y`) | 7.74, 4.6 | | No |

The prefetch of a checkpoint's commands stays: `storage_bench` takes 1,080, 872 and 786 ns per payment with it, and 1,101, 1,053 and 1,138 without.

Work that visits all groups now takes one group for each 60 µs since the last poll, and at least four.

## Whole runs

`901f36e`, three rounds of 3 or 4 s, in order. The host was noisy without showing it as steal: the same slow-node.toml took 553 to 953 µs.
No run had a violation or a single-copy acknowledgement. Calls failed in the runs marked *.

| Workload | Variant | p99 (ms) | Node CPU (µs) |
|---|---|---|---|
| peak.toml, 300,000/s | | 7.8, 338, 7.0 | 26, 24, 26 |
| 400,000/s | | 17, timeouts*, 13 | 20, 19, 20 |
| | 32 groups in each poll | 45, 231, 15 | 19, 19, 20 |
| | The allocator's default purging | Timeouts*, 36, 228 | 18, 20, 19 |
| peak-payments.toml, 400,000/s | | 724*, 235, 6.7 | 37, 35, 38 |
| | Without populating the heap | 160, 8.7, 7.7 | 35, 38, 38 |
| 500,000/s | | 103, 8.4, 14 | 29, 30, 31 |
| 600,000/s, with 9 to 13% steal | | 290, 396, 1,070* | 23, 22, 22 |
| 1,000,000/s | | 822,000*, 759,000* and 752,000* succeed | 16.0, 16.6, 16.8 |
| slow-node.toml | | 5.4, 2.1, 2.9 | 953, 553, 705 |

- The changes save 4% of the shard's time in peak.toml at 400,000/s, and a fifth of its latency (`abcdefi`: 8.14 µs and 6.1 ms).
  For payments they save no time at 400,000/s, and 11% on a busy machine. The highest rate of payments has not risen.
- Single runs of an earlier state of these changes against `e2c283c`: peak.toml had a p99 of 103 (2% steal) against 60 ms at 400,000/s, and
  507 against 920 at 500,000/s. It saturated at 635,000/s. So whole runs do not establish a gain in p99.
- Deferred purging stays: without it the shard takes a page fault every 13 to 19 writes, and otherwise almost none.
- Populating the heap stays on weak evidence: it won the one undisturbed pair here, and the three of `huge-pages.md`.
- The affinity rule stays for the runs in `tail-latency.md`. One overloaded run without it, with 13% steal, showed nothing.

## Designs that were built and not kept

| Design | Workload | Without it | With it | Why it was not kept |
|---|---|---|---|---|
| The WAL thread takes the next batch by itself (`W`) | 150,000 payments/s | 72.3 µs, 2.82 ms | 72.8, 2.71 | 0.1 to 0.2 ms, inside the noise. It takes the start of a flush out of the simulated code. |
| | 400,000 | 34.5, 5.23 | 35.5, 4.99 | |
| | slow-node.toml | 618, 1.03 | 618, 1.02 | |
| The restart marker in mapped memory (`M`) | slow-node.toml | 618, 1.03 | 604, 1.02 | 2%, and a truncated file would raise SIGBUS. |
| The iteration writes its own replies (`R`) | 150,000 | 72.3, 2.82 | 72.9, 2.47 | The gain is the poll interval of the clients' thread, which these clients no longer have. The sends move to the busiest thread. |
| | 400,000 | 34.5, 5.23 | 33.1, 6.86 | |
| | slow-node.toml | 618, 1.03 | 614, 1.03 | |
| Frames leave before the WAL job starts (`O`) | slow-node.toml | 618, 1.03 | 611, 1.05 | No gain |
| Storage polls only its WAL between timers (`D`) | slow-node.toml | 618, shard 109 | 594, shard 100 | 1.5 to 4%. Checkpoints and the space monitor would see appends up to 50 ms late. |
| The clients' thread hashes and fingerprints (`F`) | 400,000 | Shard 13.07 | 13.06 | Reading the results from another core costs as much as computing them. |
| It also encodes the records (`FE`) | 400,000 | Shard 13.07 | 13.34 | The same |
| It frees the calls, so that no reference count is shared (off with `c`) | peak.toml | Shard 7.79, node 18.3 | 7.79, 18.2 | The samples on those counts were waits for earlier stores. |
| Storage does not checksum a command again (`C`) | peak.toml; 600,000 payments/s | Shard 7.79; 10.77 | 7.53; 10.84 | Nothing for payments, and storage would accept a damaged command. |
| The memtable does not copy a command (`N`) | peak.toml | Shard 7.79 | 7.87 | No gain |
| A cache of freed blocks before mimalloc (`T`) | 300,000, busy | Shard 11.11, node 31.0 | 10.89, 31.4 | 110 lines of unsafe code for 2% of the shard |
| No segment is merged, so a record is written twice (`S`) | `storage_bench`, 370 checkpoints, three runs | 820 bytes, 1,970 to 2,506 ns | 569 bytes, 1,843 to 2,014 ns | 0.6 µs per payment. The segments, and with them memory and the manifest, grow without bound. |
| At least 150, 300, 500 or 1,000 µs between iterations (`1` to `4`) | 400,000 | 34.5, 5.23 | 33.6, 5.33; 32.7, 5.93; 31.6, 6.43; 29.7, 8.40 | Even 3 ms more latency leaves 30 µs. |
| The loop's thread flushes by itself (`I`) | slow-node.toml | 618, 1.03 | 521, 1.10 | A stalled disk would stop heartbeats. This bounds what any hand-off to the WAL thread can gain. |
| Each node on one CPU (`taskset`, or `ZJO`) | slow-node.toml, one run each | 619 µs, p50 1.40, p99 2.6 | 505, 1.09, 2.4 | The largest gain at this rate. The node would wait for any other program on that CPU, and a catch-up needs several. |

Three designs that 0.3 already had were turned off in the same way:

| Design turned off | Workload | With it | Without it |
|---|---|---|---|
| gRPC on the shard's thread at a low rate (`G`) | slow-node.toml | 618 µs, 1.03 ms | 739, 1.15 |
| An iteration visits only its own peers (`V`) | slow-node.toml | Shard 109 | 117 |
| A follower indexes keys in bulk (`K`) | 600,000 payments/s | Shard 10.8 | 22.7, which includes the backlog from the other slices |

With `client_threads = 0`, 400,000 payments/s take 24.6 µs each, and p99 is 67 ms. The one thread is then 98 to 99% busy:
its 19.8 µs per payment are all that 50,000 a second leave.

## Where the time goes

Node CPU per payment in µs, for both replicas. The threads' times are from the kernel's accounting. Their parts are shares of profiles
on a busy machine, and so are approximate.

| | slow-node.toml | 400,000/s | Overload |
|---|---|---|---|
| The shard: waiting for prefetched memory | 6 | 4.1 | 2.5 |
| The shard: key lookups and indexing | | 2.5 | 1.6 |
| The shard: copies, checksums and allocation | | 2.6 | 1.6 |
| The shard: consensus, frames, replies, and polling its parts | 103 | 3.9 | 2.4 |
| The loop's thread in the kernel: sockets, wake-ups and page faults | 173 | 3.5 | 0.8 |
| The loop's thread in Tokio, and at the low rate in gRPC | 120 | 1.0 | |
| The clients' thread, in the kernel and outside it | | 3.9 and 6.0 | 0.9 and 3.3 |
| The WAL thread, in the kernel and outside it and the shard | 165 and 25 | 1.2 and 0.7 | 0.6 |
| Checkpoints, merges and lookups on disk | 6 | 4.6 | 2.1 |
| Sum | 600 | 34 | 16 |
| Target | 350 | 20 | 10 |

- At the low rate a payment causes 11 context switches: 5 of the loop's thread and 6 of the WAL thread. The kernel alone takes 338 µs, and
  user code runs with cold caches: the shard needs 14 times its time in overload. On a busy machine, where some flushes are shared, a payment made 17.4
  system calls: 3.4 `epoll_wait`, 3.0 `recvfrom`, 2.9 `writev`, 3.0 `pwrite64`, 1.5 `fdatasync`, 2.4 `futex` and 1.2 others.
- Under load the shards execute 28,000 instructions per payment, and no function has over 6% of the samples. The targets would need
  a second thread for the shard, or requests that carry many payments for one group.
