# A benchmark of large clusters in the simulator

## The problem

At 600 nodes a commit on one copy took seven times as long as a healthy one ([full-size-0.6.md](../cluster/full-size-0.6.md)). Only 186 machines showed that, because the cause is
the store's capacity: the nodes were idle. One machine cannot show it, since 600 processes use up its cores first. The simulator had an unlimited store, and reported a stall of 96 ms and no slowdown.

## The model

`twinlog-sim benchmark` runs the real shards and client dispatchers, with the backend's own budgets, and an open-loop load of single appends on a Zipf distribution of 0.8. Each phase is short, because a simulated second of the full load costs 30 s.

| Part | Model | Source of the values |
|---|---|---|
| Network and disk (`--hardware shared`) | A round trip of 2.2 ms, with 2% of the packets up to ten times slower. Flushes of 0.7 ms. | The mean waits of the healthy phase |
| CAS service | 31 µs per request, 1 per key read, 5 per key written, then one round trip and for a write one flush | It answered 30,000 reads per second. The costs of keys are guesses. |
| etcd | 54 µs per request, 4 per key read, 70 per key written | Half of the CAS service's rate, from the latencies on one copy. 4,000 CAS took 50 µs each on a quiet machine. 70 was fitted to the worst second, after 100 gave 2,720 ms. |
| Starved node | No CPU for a third of the time, in intervals of up to 20 ms | Machines lost 20 to 50% |

Two costs per store were fitted, and the rest of the table below was not. With the code of 0.6.0 (commit 483e6660), one seed, in ms:

| Run | | Healthy p50 | One copy p50 | All fenced | Worst second's p99 | Longest call | Paired after | Failed calls |
|---|---|---|---|---|---|---|---|---|
| 600 nodes, CAS service | Machines | 5.3 | 37 | 379 | 445 | 1,058 | 2,854 | 0 |
| | Simulator | 5.7 | 53 | 416 | 1,358 | 1,582 | 2,568 | 0 |
| | A tenth of it | 5.5 | 50 | 404 | 410 | 465 | 432 | 0 |
| 600 nodes, etcd | Machines | 5.5 | 72 | | 2,067 | 3,005 | 2,700 | 73 |
| | Simulator | 5.7 | 68 | 1,452 | 2,320 | 2,545 | 2,584 | 0 |
| | A tenth of it | 5.5 | 63 | 1,916 | 2,080 | 2,175 | 812 | 0 |
| 1,950 nodes, 20,000/s | Machines | 6.1 | 334 | | Timeouts for 8 s | 5,000 | 29,000 | 8.4% of the run |
| | Simulator | 6.3 | 122 | 2,636 | 3,000 | 3,000, the timeout | 2,466 | 7,690 in the takeover |

- **It is too pessimistic** for the worst second at 600 nodes, by a factor of three. The one-copy phase starts after one second, while the losing rack still reads its registers.
- **It is too optimistic** at 1,950 nodes, where 13 nodes shared four cores, and for the healthy p99 (15 against 43). The nodes' CPUs are not modelled, nor those of relays, nor TLS.
- **A tenth of the cluster with a tenth of the store** (`--store-slowdown 10`) takes 7 s and shows the same queueing. It misses what depends on the number of nodes: the clients' late redirects and the stagger of the catch-up.
  600 nodes at 2,000 calls/s show those in 12 s. The tests run both shapes.

Since each CAS process [answers reads itself](../witness/relays.md), the model has three queues of 31 µs per request. That assumes that the limit was the machine's and not the leader's thread, and it has not been calibrated.

Two traps:

- At first the clients kept the metadata from before the leader rack was set. Their first call for half of the groups was redirected, which looked like a healthy p50 that is 1.2 ms higher with a leader rack.
- The stall after the hang of one node ranges from 140 to 208 ms over six seeds, with and without that fault of the benchmark. Its test had one seed and a bound of 180 ms, and failed at 192 once that fault was fixed.
  It now bounds the median of five seeds by 180, and each by 230.

## What made it affordable

| Change | Effect |
|---|---|
| A client polls only the streams that its dispatcher has woken, instead of all 600 after each event | Not timed by itself. Every seed of the tests passes with it, and a lost wake-up is now a violation. |
| `--skip-checks`, and a smaller smallest WAL file, which sizes each node's reserve | 600 nodes at the full rate: 494 s and 13 GB before, 159 s and 10 GB after. The second run was also half a second shorter. |

The checks visit every replica of a node after each of its steps, which was about half of the time at 2,000 nodes. One of the tests keeps them.

## Where features meet

The benchmark changes no product code. It covers a failover, one copy with a tail and the catch-up. It has no move, recovery, backup, retention, full disk, access list, wrong clock or upgrade, which the random seeds cover without a limited store.

## The driver for real machines

`scripts/run-machine` replaces the throwaway driver of that run. It was tested with nine loopback addresses as machines, on the CAS service and on etcd with TLS and relays, through an injected cut, pause and kill, and a kill from outside with `start --reboot`.

- The sampler is a server of its own, and its files are outside the data directory. The old driver sampled from the `bench` step, which a power loss ends.
- A process is identified by its ID, start time and boot ID, because etcd and the relay have no argument that names them.
- A phase begins at the last sample before it. The first version began at the first one inside, 250 ms late, and so counted no suspicion in a cut.
