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
the client, because a cancelled stream no longer counts. Only the client can end that, so docs/reference/api.md asks for a limit there.
The node now reads only the connections that it can serve (`unary-overload.md`).

## The descriptor table

Linux doubles the descriptor table of a process on demand. With threads, each doubling blocks every `open` and `accept` for an
RCU grace period. At `39093ce` that stalled nodes for 26 to 29 ms when a heal opened their connections, so a server now grows the
table at its start. This was not measured again.

## The poll interval with few streams

`e06bde3f` applied `client_poll_interval` only to unary calls and to more than 32 streams, and was reverted. In three alternating runs of authorizations-rack-cut.toml on a
quiet machine, healthy p50 fell from 3.4 to 2.6 ms, but p99 was 8.4 ms against 7.9 for 0.4.0. Node CPU time rose from 70 to 86 µs per payment, which includes tail replicas.
