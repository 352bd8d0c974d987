# The cost of a call in the front end, and its behaviour under overload

"Quiet" figures are from a 32-core machine that ran nothing else, with all nodes and the load on one disk, three runs each.
"Busy" ones are single runs on a machine with a load average of 40 to 100.

## Driving h2 directly

A unary call passed through hyper, tonic's layers and a router. For another leader it was then cloned, queued to the
shard, refused, and sent through the client library. The shard woke the clients' thread once for each reply. All of that
changed together, and the shard and the client changed between the two commits too, so the parts were not measured separately.

| Quiet, peak-payments.toml, unary, 100,000/s for 6 s | p50 (ms) | p99 (ms) | Node CPU per call (µs) | Failed |
|---|---|---|---|---|
| Before | 5,001, 3,099, 4,678 | Timeouts | 338, 277, 294 | 38 to 52% |
| After | 5.2, 5.7, 7.0 | 35, 56, 38 | 140, 136, 131 | 0 |

In these runs the nodes take 13.5 cores and the load 9, seven of eight calls cross two nodes, and the host
withheld 2 to 9% of the CPU time. The p99 at the leader alone is 11 to 14 ms. At 50,000/s the p99 is 3.4, 4.0 and 4.7 ms. In
a rack cut it is then 12.6, 13.5 and 14.7 ms, with a stall of 151 to 155 ms and no failed call.

Hashing and fingerprinting a call where it is decoded was not built: they are under 3% of the shard's profile.

## Fewer wake-ups under load

A busy node's client thread now sleeps for the rest of 500 µs before it waits for the next event, so several calls and
replies share a wake-up. Quiet, one later binary, alternating runs of 3 to 5 s without faults, in ms:

| Workload | `client_poll_interval` | p50 | p99 | Node CPU per call (µs) |
|---|---|---|---|---|
| peak-payments.toml, unary, 100,000/s | 0 | 5.4, 3.6, 3.5 | 20.6, 10.5, 13.3 | 141, 140, 143 |
| | 500 µs (chosen) | 4.6, 4.6, 4.7 | 9.8, 11.4, 10.2 | 127, 129, 129 |
| many-clients.toml with TLS | 0 | 3.4, 3.5, 2.9 | 10.0, 11.9, 8.7 | 195, 195, 201 |
| | 500 µs | 3.5, 3.5, 3.3 | 7.6, 7.0, 6.5 | 195, 196, 197 |
| peak-payments.toml, Rust client, 150,000/s | 0 | 2.1, 2.1, 2.0 | 6.7, 6.2, 6.6 | 89, 88, 89 |
| | 500 µs | 2.8, 2.6, 2.7 | 5.4, 5.3, 5.5 | 75, 74, 73 |

The host withheld 3.5% of the CPU time in the first run, and under 0.5% in the others. The guess was that 200 clients
would gain the most CPU time, but they gained none. Other intervals, higher rates and a single sequential client were not measured.

## The shard's thread at a low rate

At 250 payments/s the clients' thread took 145 of 650 µs per payment. So the long tasks of the front end start on the
shard's thread, and move to their own when the process uses over 40% of a CPU. A socket follows its task, by registering a
second descriptor with the other runtime. Without that, each packet would still wake both threads.

slow-node.toml before its fault then took 599, 585 and 644 µs on the quiet machine, with a p99 of 2.2 to 2.5 ms. The 650 µs
are from another hour and commit, so the gain is at most a tenth, and not the 30% that `client_threads = 0` once gave.

The first rule used CPU time only. On a crowded machine a node got 9% of a CPU, kept its clients on the shard's thread, and
was fenced. The wall time of the tasks now counts too.

Why `client_threads = 0` has a bad p99 at 400,000/s was not measured again. With a thread each, the shard's is always
busy there and the clients' about 65% of the time, so one thread would be over its capacity.

## Readers

1,000 subscribers that started together stalled appends for 5 s, caused a fence and took 1.5 GB. Each reply had 16,384
records, was built on the shard's thread, and was charged only afterwards.

| Option | Verdict |
|---|---|
| Reserve the largest reply for each read | Not built. 1,000 idle subscribers would reserve gigabytes, and nothing would bound the CPU time. |
| A permit for each read | Not built. A read that waits for a record or a leader would hold it. |
| A small page first, and two permits for large ones (chosen) | Busy: 156 ms for the slowest append, no fence, and 37 MiB. |

With 1,000 subscribers that read 100,000 records again and again, beside 1,000 appends/s through the same node
(`--example unary_latency -- --subscribers 1000`), the p99 of the appends in ms is:

| | At the leader | At the follower | At another node |
|---|---|---|---|
| Busy | 28 | 51 | 44 |
| Busy, less so, and a forwarding node yields between pages | 7.7 | 16 | 9.3 |
| Quiet, and the clients' thread builds the records | 10.7, 8.4, 7.0 | 10.7, 11.2, 15.1 | 14.1, 13.0, 18.5 |

The subscribers get 1.8 to 2.4 million records/s, no peer is fenced, and the largest node has 125 MiB. Before the last step,
building records from the memtable took half of the shard's thread.

New subscribers still queued all their small first pages at once. Now 32 reads without `wait_ms` run at a time. In runs of 2 s that include
the start of the subscribers, on a contended host, the p99 and the slowest append in ms were:

| | At the leader | At the follower | At another node |
|---|---|---|---|
| All at once | 21, 19; 32, 34 | 25, 23; 42, 31 | 17, 22; 31, 34 |
| 32 at a time (chosen) | 11, 13, 15; 19, 23, 26 | 34, 18, 21; 45, 24, 28 | 15, 14, 19; 24, 19, 27 |

A subscription still reads a half-sent reply again after a stall. Sizing its reads by the window cannot replace that,
because the smallest reply is one append of up to 2 MiB.

## Overload of the disk

Lookups of expired calls still ran, so at 1.4 times the capacity no payment succeeded. Cancelling them at the deadline is not
enough: the oldest waiting call would always be about to expire. So a lookup is cancelled at half of its call's timeout, and
new ones are refused while the oldest has waited 250 ms. At twice the nominal capacity of 1,600/s, 1,412 to 1,429 payments/s
succeed on the busy machine. Only about 120 are refused after the overload has ended.

## Overload of the CPU

Two nodes pinned to one CPU of the busy machine, 8 clients, a timeout of 1.5 s. Successes per second:

| Client | Offered | Succeeded |
|---|---|---|
| Rust client | 60,000; 150,000 | 50,000; 74,000 |
| Unary | 16,000; 32,000 | 15,900; **0** |
| Unary, and the node runs at most 512 calls while the others wait | 22,000; 32,000 | 12,500; 418 |
| And it drops a call that arrives with its cancellation before it gets a task (only this was kept) | 22,000; 32,000 | 13,900; 0 |
| Unary, and each client refuses a payment while it has 128 in progress | 22,000; 44,000; 88,000 | 21,900; 22,300; 29,800 |

The guess was that calls expire because they all advance together. But in the collapse the profile is all HTTP/2: each
payment makes three attempts, and accepting and discarding them takes the whole CPU. A limit on streams does not slow
the client, because a cancelled stream no longer counts. Only the client can end that, so docs/api.md asks for a limit there.

### Back-pressure from the node

Each design was built, and run once on the busy machine. Three busy loops shared the nodes' CPU, so that the load's own threads had
spare capacity. 16 unary clients offered 9,000 payments/s for 4 s, about twice the capacity. The clients have no limit, except in the last row.

| Design | Thousand successes in each second, rounded down |
|---|---|
| None | 1, 0, 0, 0 |
| 32 concurrent streams per connection | 4, 2, 0, 0 |
| A connection window of 64 KiB (on a faster machine) | 3, 0, 0, 0 |
| A connection with 16 wasted calls is not read for 1.5 s, and then closed | 1, 0, 0, 0 |
| The same for 3 s | 1, 0, 0, 3 |
| Calls beyond 32 per connection are reset, and the client never retries | 4, 2, 2, 1 |
| None, and each client has a limit of 128 | 4, 4, 4, 4 |

A gRPC library queues in FIFO order, so behind any back-pressure it sends each call just before its deadline. Refusing does not help
either. From the successes at four times the capacity, a reset costs a fifth of a payment, which leaves 75% at twice the capacity even without a retry.

### Hundreds of clients

A fixed limit is not enough: 200 clients with 128 calls each hold two seconds of work. With TLS, two nodes on one CPU serve 12,000 to
13,000 of their payments/s. At about twice that, one run each:

| Limit | Thousand successes in each second |
|---|---|
| Fixed at 128 | 2, 0, 0, 0 |
| Moves by one at the end of each payment | 5, 0, 0, 5 |
| A slow attempt sets it below the calls in progress | 15, 10, 7, 7 |
| Moves by one after each attempt, down if that took over 150 ms (chosen) | 3, 0, 3, 5, 4, 15, 22, 18, 13 |

The third reacts fastest, but four payments to an unavailable group would then block all others of the process. The chosen one falls only
while most attempts are slow. It has 71% of the capacity over those 9 s, and all of it from the sixth. Just at the capacity it also lost four
seconds in one run. It made no difference to the rack cut below in two alternating pairs; in an earlier pair it was worse.

| p99 in ms | Before | Second second after the overload | Third |
|---|---|---|---|
| 8 unary clients | 5.6 | 5.8 | 7.2 |
| 200 unary clients with TLS | 9.0 | 9.3 | 11.6 |
| 200 Rust clients with TLS, which got 11,000 to 17,000 of 60,000 payments/s | 7.7 | 16.3 | 4.9 |

## Unary calls in a rack cut

At `e2c283c`, authorizations-rack-cut.toml with unary calls at 50,000/s had ten times its earlier p99, outside the leader. Quiet, one run of
24 s each with both faults shortened to 5 s, in ms:

| Variant | Healthy p99 (at the leader) | Solo p99 (at the leader) | Stall in the cut, in the pause |
|---|---|---|---|
| Unchanged | 31.5 (3.8) | 116 (5.0) | 291, 340 |
| No limit on the calls in progress | 16.7 (3.6) | 67 (5.8) | 325, 390 |
| Reno instead of BBR | 30.1 (3.5) | 144 (6.0) | 351, 279 |
| Two load threads per client | 6.6 (3.7) | 20.7 (5.3) | 162, 299 |

So the queue was in the load's threads. A call through tonic costs them 103 µs, which is 65% of a CPU, and 80% in the cut, where half of the calls take two
attempts. Since 0.2.0 they could also run on the CPU that takes the disk's interrupts, which is fixed. The report's send delay
did not show the queue, because the runtime polls the generator ahead of the calls' tasks.

With that fix, the only run was on a host that withheld 17% of the CPU time. It had 12.9 (9.1) healthy, 20 to 22 in each whole second of the cut, and stalls of
252 and 297. Its solo p99 was still 94. That phase starts when the longest wait ends, while each client still has up to 1,500 calls queued, and its
thread and its node's gRPC thread, at 70 to 85%, have little capacity left to drain them. With a limit of 1,024 the solo p99 was 46 and 93 instead of 122 to 401 on
the busy machine, but the pause stalled for 363 and 487 instead of 321 to 375. A client of a paused node cannot stall for less than its first timeout of 250 ms.

Both threads have flat profiles in the cut. A third is in the kernel, and twinlog's own code has 11% of the node's thread. The long text of a redirection takes 4% in HPACK.

### Final figures

At `6b690b0`, with default settings, three runs in order. No call failed, and there was no violation. Latencies are p99 in ms.

| Workload | Measure | Runs |
|---|---|---|
| Unary rack cut, 36 s | Steal (%) | 3.8, 1.5, 0.1 |
| | Healthy; solo; catch-up | 7.9, 6.7, 5.3; 21.4, 13.6, 9.3; 16.9, 12.7, 10.5 |
| | Stall in the cut; in the pause | 197, 184, 189; 282, 281, 278 |
| Unary peak-payments at 100,000/s, 8 s | Steal (%); p99 | 9.3, 3.2, 0.1; 16.0, 15.2, 8.6 |
| many-clients with TLS, 29 s | Steal (%) | 8.2, 1.1, 0.3 |
| | Healthy; solo | 191, 40, 6.9; 198, 60, 9.7 |
| | Stall in the cut; in the kill | 726, 208, 190; 188, 89, 86 |
| | Time that the gRPC threads wait for a CPU (%) | 29, 21, 16 |
| The same without a warm-up | First; second; fourth second | 589, 410, 506; 28, 9.7, 6.6; 111, 7.8, 5.8 |
| Appends beside 1,000 new subscribers, 2 s | Leader; follower; another node | 11.7, 9.5, 6.5; 14.0, 22.1, 29.5; 10.1, 11.0, 11.4 |

## 200 clients with TLS

Quiet, at `e2c283c`, without a warm-up: the p99 of the first seconds is 319, 10.4, 14.4, 9.2 and 8.2 ms. Nodes and load keep the machine
80% busy with over 230 threads. No thread is saturated, but the main threads wait for a CPU for a quarter of the time, and the
gRPC threads for 15%, against 3% in the unary runs. The leaders' own p99 was then two thirds of the clients' 40 ms in the faults.
A sixth of a gRPC thread's profile is the kernel's unlock after a wake-up, presumably of the load's threads.

On a host that withheld 22 to 28% of the CPU time, separate CPUs for the load and the nodes lowered that wait from 41 to 18%, and the healthy p99 from 521 to 37 ms.
A time slice of 300 µs for the nodes' threads, a poll interval of 1 ms and `client_threads = 0` were no better than the defaults there.
