# One iteration for each flush

The pacing has since been deleted, and the rule of 75% extended (`shared-thread.md`).

At 150,000 payments/s on eight nodes a payment took 79 µs of node CPU, against a target of 35 with a p99 of 5 ms. Neither is reached.

Figures are three alternating runs of 3 or 4 s of peak-payments.toml at that rate, on a 32-core virtual machine that ran nothing else, with one disk.
Such short runs have few merges and no cold reads.

## Roofline

On that machine a TCP message costs 7.5 µs for both ends, a wake-up 10 and a flush 47. The logic of a payment takes about 10 µs with warm caches, and eight
nodes in overload need 17.5 in all. A node leads 19 payments per ms. One iteration sends and receives a frame for each of 4 peers, and up to 8 messages of
clients, so it costs about 100 µs whatever it carries, and each flush 47 more.

| Iterations per ms | Estimated floor (µs per payment) | Measured |
|---|---|---|
| 2 | 31 | 57 at 600 µs |
| 1, one for each flush | 25 | 48 |

In a profile of the paced node on a busy machine, the kernel has 37% of the samples, storage and the shard 11% each, allocation and reference counts 8%, Tokio 6%, and
HTTP/2 with protobuf 5%. No function of twinlog has over 4%, and the largest waits for its prefetches. So the gap is mostly cache misses in small batches.
35 µs takes the batches of 400,000/s, where a payment costs 32 to 33.

## Design

A write that arrives during a flush needs the next flush anyway. So while at least four WAL records are unflushed, the idle runtime waits for the end of the flush
instead of in `epoll`, for at most `client_poll_interval` from its last poll. A sequential client or a node at 250/s rarely has four, and so does not wait. The gRPC tasks stay on
that thread until it runs for 75% of the wall time, and return when both threads together run for less than 65%. That replaces two measures, the process's CPU time and the tasks' wall time.
A first rule returned below 35% of the shard's thread alone, so a node that mostly forwards moved its tasks back and forth.

| Variant | Node CPU (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Before: a client thread, no pacing | 78, 79, 79 | 3.0, 2.8, 2.9 | 6.7, 5.2, 5.3 |
| 500 µs, the rule of 75% (chosen) | 69, 67, 67 | 3.7, 3.4, 3.4 | 6.6, 5.8, 5.9 |
| The same, and the WAL thread runs an iteration while the runtime waits | 69, 69, 68 | 3.7, 3.5, 3.5 | 7.5, 6.2, 6.1 |
| 1 ms, always a client thread | 63, 65, 62 | 4.3, 4.1, 3.9 | 7.8, 7.1, 6.7 |
| 1 ms, the rule of 75% | 58, 64, 60 | 4.1, 4.2, 4.0 | 7.4, 8.0, 7.1 |
| 600 µs, never a client thread | 57, 57, 57 | 3.6, 3.6, 3.5 | 6.8, 6.5, 6.2 |
| 2 ms, never a client thread | 48, 48, 48 | 5.1, 4.7, 4.4 | 8.9, 8.1, 7.6 |

The guess was that waiting for the flush is free. It is not: the next flush starts only after the whole iteration, so there were a quarter fewer, and frames and acknowledgements
wait too. Each 10 µs cost at least 0.6 ms of p99. The chosen row takes the first step only, since p99 matters most. The last is `client_threads = 0` with `client_poll_interval = "2ms"`.

| A cut of 2 s, without preloaded accounts | Node CPU (µs) | p99 on one copy (ms) | In catch-up | Stall (ms) |
|---|---|---|---|---|
| Before | 69, 65, 66 | 21, 15, 11 | 37, 23, 37 | 410, timeouts, 416 |
| Chosen | 61, 61, 61 | 9.5, 16, 11 | 18, 42, 26 | 363, timeouts, 346 |

Both rows had the failover to one rack, and the first version of the fair queue (`group-isolation.md`), which is suspected of those stalls.

## The compiler

Thin LTO with one codegen unit lowers the chosen row to 64, 65 and 65 µs, with the same p99. With it, node-shape.toml takes 576, 590 and 623 µs before its faults, and
550,000/s is beyond the capacity: 535,000 to 543,000 succeed, at 25 µs. The shard's thread limits that rate, so 700,000/s probably needs several shards per node.

`scripts/build-optimized` adds profile-guided optimization, trained on compiler-training.toml. With LTO it did not finish within 8 minutes on the quiet machine, so it has no
quiet figure. Without LTO, in concurrent pairs on a busy machine, ten nodes of node-shape.toml took 425, 458 and 414 µs against 538, 567 and 527. Pairs at 60,000/s were too disturbed to compare.

## Overload

Release 0.4.0 completed 780,000 payments/s in overload, against the 540,000 above. These runs offer 300,000/s of peak-payments.toml for 4 s to two nodes with 1,000 groups,
250,000 accounts and 4 clients. They alternate on a busy machine, on tmpfs, without LTO, and with one generator for each table. The CPU time is that of both shard threads for each completed payment.

| Build | Shard threads (µs) | Completed (1,000/s) |
|---|---|---|
| 0.4.0 | 5.4, 6.6, 5.8 | 258, 293, 262 |
| Before the fair queue, pacing and transfers | 5.7, 6.3, 5.7 | 215, 271, 249 |
| With them (d65b5685) | 9.3, 8.4, 7.1 | 164, 200, 243 |
| Also FIFO order for bursts, and turns of 16 calls (319f7a26) | 7.9, 7.6, 6.9 | 243, 218, 277 |

The cause is the fair queue (`group-isolation.md`), not pacing. One binary, with FIFO order for bursts and a temporary switch, gave:

| Variant | Shard threads (µs) |
|---|---|
| The queue bypassed, and a channel of 256 calls as in 0.4.0 | 5.7, 6.9 |
| Turns of 1 call | 8.3, 8.7 |
| Turns of 16 calls while the whole node is overloaded (chosen) | 6.7, 6.7 |
| Turns of 64 calls | 7.9, 7.3 |

With turns of one call, the calls of an iteration belong to different groups, and share none of the work for each group. Longer turns recover only a part:
the first table leaves a quarter more than 0.4.0. The probable reasons are that decoded calls leave the cache while they wait, that each is validated twice, and that the shard's
thread now rejects 8 to 15% of the calls, which the client thread did before.

The next step is to let the calls of a burst keep their admission permits. An overload of the whole node would then wait in the streams again. That changes which calls
a failover rejects, so it needs measurements of rack cuts. Eight nodes were not measured again.

## Not built

| Idea | Reason |
|---|---|
| Cancelling the timer of an answered ping delay | At 250/s it wakes the thread at most 100 times a second, an estimated 3% of the CPU time. |
| The WAL thread drives the runtime | It saves two wake-ups per flush, an estimated 1 to 2 µs per payment. |
| io_uring | Eight sends per submission cost 7.7 to 7.9 µs each, against 7.1 to 7.9. |
