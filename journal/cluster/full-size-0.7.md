# Where the time goes at full size, during the work on 0.7.0

**Questions.** [In 0.6.0](full-size-0.6.md) the store answered 30,000 reads per second, and neither its thread nor its network was shown to be the limit. The simulator's
store is calibrated on that run, so it cannot tell either. On separate machines:

1. How many batched reads of node records do three witness machines answer, with the CAS service and with relays before etcd? That needs 16 machines.
2. Do the scripts work, including the return of a rack from a power loss? That needs the same 16.
3. What is left of the cost of a cut at 600 nodes, and what comes next? That needs 186.

The machines are those of that page: shared hosts, and a network that is tunnelled in software on the same cores. Each figure is one run. Times are in ms.

## The store alone (ccfd5209)

`measure_records` ran 299 clients on 13 machines against three witness machines with 8 cores. A *wait* is from a write to the end of a read that started after it.

| Route | Writes/s | Wait p50 / p99 | Reads/s | A read's p50 |
|---|---|---|---|---|
| CAS service | 7,800 | 4.5 to 5.2 / 12 to 23 | 8,800 | 2.7 |
| | 30,000 | 5.8 to 6.5 / 26 to 36 | 28,000 | 3.5 |
| | 150,000 | 9.7 to 11.9 / 22, and in a repeat 14.3 / 36 | 55,000 | 5.1, and 7.8 |
| | 455,000 | 11.7 to 13.0 / 37 | 48,000 | 5.4 |
| The same behind 6 relays | 7,700 | 9.7 / 40 | 8,600 | 7.3 |
| | 150,000 | 12.3 to 15.6 / 35 to 54 | 58,000 | 7.0 to 8.0 |
| etcd with TLS, a relay on each member | 7,800 | 19.5 / 150 | 7,400 | 12.7 |
| | 150,000 | 31 to 47 / 165 to 330 | 20,000 to 26,000 | 18 to 20 |

Overload now gives larger batches instead of a queue: three times the writes cost 2 ms. But the main thread of a CAS process used 87% of a core, also behind the relays,
and the tunnel of its machine another 120%. So both limit it.

## 40 nodes through a partition and a power loss (74138982)

At 10,000 payments/s, with all leaders in rack-a, a real partition stalled writes for 125 ms, and the power loss of rack-a for 383 ms. All groups were paired 2.0 s after the heal was
ordered, and 3.2 s after the restart of that rack. No call failed, and the history had no violation. This is the first test of the return from a power loss on separate machines.

Leading nodes waited for a core for 13% of the time when healthy, and for 35% on one copy, because four of them share a machine with its tunnel.
The controller again started moves, 53 of them, away from one machine with 38% of steal.

## 600 nodes (c8d5feb7)

The machines, the workloads and the injected cut of 12 s are those of 0.6.0. This commit has the batched reads, the notices to clients, the leader rack and the first version of
the paced catch-up. It lacks the quiet losers and the faster detection. No call failed, and the history had no violation. The floor was not measured again, so the limits are those of 0.6.0.

Payments, with the CAS service. Shares are of one core, for the median leading node.

| Phase | Time | 0.6.0 | Limit | Nodes done: half, 90%, last | User, kernel, waiting for a core; a flush runs | Mean waits of a write | Why the last were last |
|---|---|---|---|---|---|---|---|
| Healthy | p50 5.6, p99 42 (23 at the leader) | 5.3, 43 (19) | p50 5.1 | | 12%, 8%, 15%; 32% | Flush 0.8, peer 3.1 | A machine with 37% of steal: flush 8.5, peer 22 |
| Detection | | | 50 | 85, 104, 123 (0.6.0: 67, 81, 411) | Not measured | | A machine with 46% of steal |
| Takeover | p99 of its first second 308, longest call 649 | 445, 1,058 | About 60 | Fenced: 179, 200, 254 (0.6.0: 339, 356, 379) | 15%, 10%, 27%; 49% | Witness 22 | No leader logged a write above 299. One load machine had a p99 of 283 over the whole run, and is the suspect for the rest. |
| **One copy** | **p50 18.4, p99 76** (49 at the leader) | 37, 88 (73) | p50 about 7 | | 15%, 10%, 31%; 55% | Flush 1.0, **witness 16** | 23 at the node at 90%, and 42 on a starved machine |
| Catch-up | **11,551**. p50 6.1, p99 60 | 2,854 | Under 100 | 227, 461, over 1,026 | 16%, 10%, 46%; 56% | Flush 1.3, peer 7.7, witness 17 | 97% of the writes had two copies in the third second. 2,000 to 3,500 writes/s stayed on one copy, probably those of the busiest groups. |

| Run, p50 / p99 | Healthy | One copy | Over healthy (target) | Worst second, longest call | Paired after | Failed calls |
|---|---|---|---|---|---|---|
| CAS service | 5.6 / 42 | 18.4 / 76 | 3.3 (1.8). At the leader, p99: 2.1 (1.8) | 308, 649 | 11.6 s | 0 |
| etcd with TLS, 24 relays on 2 cores each, `probe_budget` 8,000 | 5.9 / 44 | 29.6 / 141 | 5.0 (2.5) | 545, 662 | 17.6 s | 0 |
| Transfers and holds, leaders in both racks (354ffac7, with the quiet losers) | 44 / 326 | 46 / 177 | | 621, 3,000 | 45 s | 3 timeouts, 2 of them without a fault |

What this shows:

1. **The wait for the witness fell from 38 to 16, and still decides the commit.** `measure_records` gave 10 to 14 for the same load. The difference is probably the nodes' own wait for a core, which is 31% of their time.
   The tunnel of a witness machine carries about 18,000 reads per second, so fewer packets matter more than cheaper reads.
2. **The paced catch-up was faster for most groups and far slower for the last.** With transfers, on machines that were saturated even when healthy, no group paired for 11 s, because the barrier that orders credits after their debits
   waits for the slowest. Credits then had a p99 of 28 s, against 1.7 s in 0.6.0. A pacer that reads delay takes a starved node for a full link. Later commits change the pacer, and have not run on these machines.
3. **Transfers still saturate these machines,** at 1,013 µs of node CPU per call. Their healthy p50 was 44 against 26 in 0.6.0, on other hosts, with 6% of steal at the median.
4. The run with transfers had none of the 114 violations of 0.6.0.
5. The controller moved replicas away from starved machines in all three runs.

For the next run: node machines leave the step `bench` at the end of the last fault, so a `pack` that follows at once lacks the logs of the catch-up. Call it as a step of its own.
The samples of the witness machines were missing for the same reason. The cluster took 3 minutes to start, and each run 3.5 to 4.5.

## The second series (3faf27e7)

**Questions.** Does the corrected pacer pair 600 nodes in time, also with transfers on saturated machines? What does the quiet takeover leave of the worst second? And what fails at 1,950 nodes, where this design has not run?
