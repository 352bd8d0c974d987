# Where the time goes at full size (0.6.0, 5ea4e595)

**Question.** No release after 0.3.0 had run on separate machines. With 600 nodes, 4,000 groups and 150,000 calls/s, what does a rack cut cost, and why?

**Setup.** Four nodes on each of 150 four-core virtual machines, 33 load machines with 66 Rust clients, and three eight-core witness machines. Default settings, no TLS, no relays,
and a million accounts in memory. The network is tunnelled in software on the same cores, with a round trip of 2 to 3 ms. Hosts are shared: a few machines lost 20 to 50% of their CPU time.
The nodes cut the rack link by their own clocks, for 12 s. **Each figure is one run.** `scripts/run-machine` and `scripts/analyze-machines` repeat it, with `workloads/machines-*.toml`.

## Payments, with the CAS service

No call failed, and the history had no violation. Times are in ms. Shares are of one core, for the median leading node, from the scheduler's statistics and the nodes' histograms.

| Phase | Time | Limit | Nodes done: half, 90%, last | User, kernel (with sending), waiting for a core; a flush runs | Mean waits of a write | Why the last were last |
|---|---|---|---|---|---|---|
| Healthy | p50 5.3, p99 43 (19 at the leader) | p50 5.1, p99 72 | | 9%, 7%, 3%; 27% | Flush 0.7, peer 3.0 | Starved machines. Their flushes took up to 6.0, and their peers waited up to 12. |
| Detection | | 50 | 67, 81, 411 | Not measured | | Not measured |
| Takeover | p99 of its first second 445, longest call 1,058 | About 60 | Fenced: 339, 356, 379. The losing rack stepped down at 1,332, 1,453, 1,483. | Not measured | | Not measured here. The first second had 8,000 register calls. In the simulator, the last calls wait at the losing rack. |
| **One copy** | **p50 37, p99 88** (73 at the leader) | p50 about 7 | | 13%, 10%, 13%; 53% | Flush 0.8, **witness 38** | All waited alike: 41 at the node at 90%, and 51 at the last. |
| Catch-up | 2,854. p50 10.5, p99 68 | Under 100, or 530 on a rack link of 10 Gbit/s | 1,317, 1,843, 2,854 | 13%, 8%, 11%; 40% | Flush 0.8, peer 3.0, witness 29 | By the code, they wait for their turn (`STAGGER_PER_NODE`). |

- **Limits.** Healthy: `twinlog floor` on the same machines, a minute earlier. Its p99 is above the product's, so the machines decide that tail. Takeover: the detection timeout, one flush, one CAS and one redirect.
  One copy: the round trips to the leader, to the witness and between its processes. Catch-up: 668 MB from 300 senders.
- **The nodes wait, and are not busy.** On one copy, every batch waits for a read of the node's record, and at 500 writes/s per node nothing batches. The store answered about 30,000 such reads per second,
  and its busiest process used 1.2 of 8 cores. Whether its thread or its tunnel limits it was not separated.
- The times of nodes come from their event logs, which merge the events of half a second. So the last group of a node can be later.

## Other runs

p50 / p99 in ms.

| Run | Healthy | One copy | Catch-up | p99 of the worst second, longest call | Paired after | Failed calls |
|---|---|---|---|---|---|---|
| 40 nodes, 10,000/s (floor 4.9 / 10) | 6.2 / 75 | 9.2 / 17.5 | 8.7 / 18 | 121 in the cut, 162 | 0.9 s | 0 |
| 600 nodes, as above | 5.3 / 43 | 37 / 88 | 10.5 / 68 | 445, 1,058 | 2.9 s | 0 |
| The same on etcd 3.5.30 | 5.5 / 88 | 72 / 148 | 19 / 134 | 2,067, 3,005 | 2.7 s | 73 |
| 600 nodes, transfers and holds | 26 / 218 | 48 / 163 | 39 / 290 | 1,954, 2,472 | 13 s | 0 |
| 1,950 nodes, 40,000 groups, 20,000/s | 6.1 / 36 | 334 / 2,808 | 6.6 / 298 | Timeouts for 8 s | 29 s | 8.4% |

1. **One slow machine decides the healthy p99**, because a commit needs both copies. With 40 nodes, one machine of ten lost 28 to 45% of its CPU time. p99 was 75 ms with it, and 17.5 ms while its rack was cut off.
2. **The controller answers seconds of slowness by emptying nodes.** In each of three 600-node runs it took replicas from 8 or more nodes, and left some empty. A real node has 267 GB.
3. **Transfers saturated these machines**, at 1,020 µs of node CPU per call against 640 for a payment. Each credit took 3.1 channel messages, and each call 3.6 log entries on all replicas together. Credits had a p99 of 1.7 s in the catch-up.
4. A payment of about 250 bytes wrote 17,900 bytes to the disks.
5. **With 1,950 endpoints, `cluster status` and `bench` never got the metadata:** "no answer within 1.2s", for two minutes. With one endpoint, the status took 1.8 s. It then listed 10 running nodes as unreachable, and 210 groups as unavailable.
6. **The checker reported 114 violations in the run with transfers.** It lists the first 100, all `wrong_hold`. They are in 26 groups, as many as one machine takes over. In the group that was read, the failover moved the deadlines 88 ms earlier.
   That fits the documented rule for clocks that differ by over 50 ms, and the checker assumes equal clocks. The offset was not measured, so this is not proven. The trial balance was 0.
7. Without a fault, three runs acknowledged 20 to 114 writes with one copy.
8. A further run had a real partition, which took 3 s to reach all machines, and then a power loss of the preferred rack. The longest calls took 2,145 and 470 ms, and none failed.
   The driver then failed to restart that rack, so the report has 4,000 violations, those listed all for an unpaired group, and **the return from a power loss is untested**.

## For the next run

- The large cluster took 3 minutes to start, and each run 2.5 to 4 minutes. Check the scripts first with 40 nodes on 16 machines.
- Keep the fault files off the disk that loses power: a node refuses to start with an empty one.
- Give `bench` a few endpoints. Write results to files, and compress the logs before you fetch them.
- The witness alone needs no large cluster: `measure_records` on a few load machines finds its capacity.
