# Where the time goes

```sh
scripts/measure-node-time target/release/twinlog workloads/authorizations-rack-cut.toml report.json
```

This has the brief's 4,000 groups and 150,000 payments/s, but **8 nodes on one machine instead of 600 machines**. The nodes, the witness and the load share 32 AMD EPYC cores
and one disk, so it shows no network and no difference between machines. The commit is eb81a258. Latencies and stalls are from three runs. The shares and the times of
single nodes are from two of them, because a reply with the status 503 ended the script's sampling in the other. The sampling is part of the load.

| Phase | Time | Limit | Nodes done: half, 90%, last | Main thread of a leading node: user, kernel, waiting for a core, idle | Its other threads, in cores | A WAL flush is running | Mean waits of a write |
|---|---|---|---|---|---|---|---|
| Healthy | p50 3.3 to 3.5 ms, p99 6.9 to 7.7 | p50 1.3, p99 2.1 to 2.2 | | 61%, 37 to 38%, 0%, 1 to 2% | 0.2 | 60 to 61% | Key lookup 0.9 ms, flush 0.5, the peer's acknowledgement 2.0 to 2.1 |
| Failover in the cut | 223 to 253 ms | Not counted | Not measured | Not measured | | | |
| One copy | p50 4.7 to 4.9 ms, p99 12 to 20 | As healthy, plus 1 ms for the witness | | 78%, 15%, 0%, 7% | 0.8 | 50% | Key lookup 1.1 ms, flush 0.5, the witness 2.9 |
| Catch-up after the cut | 2.6 to 2.8 s. p50 7.4 to 8.0 ms, p99 18 to 33 | Not counted | 2.5 to 2.6, 2.6 to 2.7, 2.6 to 2.7 s | 78 to 79%, 20%, 0%, 1 to 2% | 1.1 | 51% | Key lookup 2.2 ms, flush 1.2 to 1.3, the peer 3.5 to 4.7, the witness 3.9 |
| Failover from the hung rack | 209 to 250 ms | Not counted | Not measured | Not measured | | | |
| Catch-up after that | 2.3 to 2.8 s | Not counted | 2.5, 2.6 to 2.9, 2.6 to 2.9 s | 78 to 80%, 18 to 20%, 0%, 2% | 0.9 | 49 to 54% | Key lookup 2.5 ms, flush 1.2, the peer 6.1 to 6.7, the witness 3.8 to 4.1 |

- **The limit** is [the floor](../checks/floor.md) in the same run: bare relays that flush the same bytes on two nodes at the same rate. A healthy payment takes about 2.6 times
  that at p50, and 3.3 times at p99. The latencies on one copy and in the catch-up cover both faults.
- **The shares** come from the scheduler's statistics and the nodes' histograms. Sending is part of the kernel's share, and is not separated from other system calls. The waits overlap,
  and only a write whose key is not in memory has a lookup.
- **The nodes are busy, not waiting.** Each main thread runs for 93 to 99% of the time, and a flush takes a quarter of the wait for the peer. So the next step is less work
  for that thread, above all on one copy, where four nodes lead all groups. Whether part of that time is polling is not measured.
- **The catch-up has almost no long tail.** Four nodes lead, so the node at 90% is the last, at most 0.4 s after the second. Each has 1,000 groups, and 122 to 139 MB to send
  after the cut and 64 to 72 MB after the hang. The last is not the one with the most bytes, and half the bytes take as long. So the bytes do not decide it. The cause is not measured.
- A failover is shorter than three samples, so the script cannot divide it.
