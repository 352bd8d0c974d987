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

The floor of the round trip was 3 ms, and a tenth of the machines lost 9% or more of their CPU time. No call failed, and the histories had no violation.

| Run, p50 / p99 | Healthy | One copy | Over healthy | Worst second, longest call | Paired after |
|---|---|---|---|---|---|
| 600 nodes, CAS service without relays | 6.3 / 51 | 18.8 / 58 | 3.0 | 147, 335 | **10.4 s** |
| 1,950 nodes, 20,000/s, 24 relays | 6.1 / 56 | 11.6 / 55 | 1.9 | **2,839, 3,008** | **9.7 s** |

- The pacer was not the cause of the late pairing. 97% of the writes had two copies after a second, and about 20 busy groups were in [a livelock](../protocol/catch-up-pacing.md).
- At 1,950 nodes the storm took the CAS service's leader away. The nodes made 127,000 CAS for 40,000 fences, and no write committed for 2 s.
- Two results were lost through mistakes. The driver wiped the nodes of a run with transfers while the checker still read them, and the archives of the leaders' rack exceeded the size of one fetch.

## The third series (ddb3ed25)

**Questions.** Do the relays' parallel reads reach the targets on one copy, with both stores? Does the end of the livelock pair 600 nodes in a second? What do the cheaper credits save? Does a bypass lower the healthy p99 on machines with stolen CPU time?

Twelve relays had four cores each. **These hosts were faster than all earlier ones,** with a round trip of about 1 ms and almost no stolen time, so only the ratios compare with the other series.
The floor was not measured. No call failed, and no history had a violation.

| Run, p50 / p99 | Healthy | One copy | Catch-up | Over healthy (target) | Worst second, longest call | Paired after |
|---|---|---|---|---|---|---|
| 600 nodes, CAS service | 2.5 / 8.7 | 5.5 / 13.8 | 2.6 / 15 | 2.15 (1.8). At the leader, p99: 2.2 (1.8) | 83, 1,101 | 1.6 s |
| etcd with TLS, bypasses on | 2.8 / 9.2 | 9.9 / 48 | 3.5 / 105 | 3.5 (2.5) | 190, 437 | 0.57 s |
| Transfers and holds, CAS service | 3.4 / 18.5 | 8.2 / 30 | 6.4 / 75 | 2.5 | 101, 700 | 4.7 s |
| 1,950 nodes, 40,000 groups, 20,000/s | 3.3 / 9.5 | 6.2 / 16.7 | 3.3 / 31 | 1.85 (2.5) | 207, 302 | 1.6 s |

Payments with the CAS service. Shares are of one core, for the median leading node.

| Phase | Time | Limit | Nodes done: half, 90%, last | User, kernel, waiting for a core; a flush runs | Mean waits of a write | Why the last were last |
|---|---|---|---|---|---|---|
| Healthy | p50 2.5, p99 8.7 (4.8 at the leader) | p50 about 2.3: two round trips and a flush | | 7%, 5%, 3%; 15% | Flush 0.3, peer 1.4 | Whole machines were silent for up to a second, and failed over. The cause is unknown. |
| Detection | | 50 | 57, 73, 217 | Not measured | | The nodes of one such machine |
| Takeover | p99 of its first second 83 | About 60 | Fenced: 89, 108, 324 | 11%, 7%, 11%; 29% | Witness 4.3 | The same |
| One copy | p50 5.5, p99 13.8 (10.4 at the leader) | p50 about 3.3: three round trips | | 11%, 8%, 12%; 32% | Flush 0.4, **witness 4.2** | 5.5 on the busiest machines, whose nodes wait for a core for 45% of the time |
| Catch-up | 1,607 | Under 100 | 180, 301, 1,607 | 8%, 5%, 4%; 15% | Flush 0.3, peer 1.5 | [A stall before the cut](../protocol/catch-up-pacing.md#the-last-groups-at-600-nodes) delayed their rejoin. Under 0.2% of the next second's writes had one copy. |

What this shows:

1. A write on one copy still waits for the witness, now for 4.2 ms where its two round trips take 2. Neither the relays (33% busy) nor the store (19%) are saturated.
2. With etcd, that wait is 8.6 ms. One member used 2.5 cores and the others 0.6, so the relays all read from one.
3. The storm at 1,950 nodes is gone: each group made one read and one CAS.
4. A transfer took 700 µs of node CPU and a payment 423, with 1.95 channel messages, 3.8 entries and 1.6 flushes per call. The leaders' machines were 68 to 77% busy, which explains the p99 of 18.5.
   No group paired in the first second after the heal, and credits had a p99 of 1.1 s then.
5. A payment wrote 20,200 bytes, more than the 17,900 of 0.6.0, because faster machines batch less.
6. No node was bypassed. That shows no false verdict, but these machines had no lasting slowness.
7. The trial balance of a million accounts took 0.9 s after 6.9 million calls.

For the next run: wipe at the start of a run, not at its end, and fetch each rack separately. A run then takes 2.5 to 3.5 minutes.

## Real faults on 40 machines (f531ad97)

**Questions.** One machine cannot lose packets or power. Does the bypass find a machine with real packet loss, a capped disk or a starved CPU?
Do transfers survive a real partition, and a rack's power loss and return? Each node has a machine with two cores, and the load is 10,000 calls/s.

Each fault hit one machine of each rack for 15 s, under payments and transfers. The healthy p99 was 7 to 8, and the history had no violation.

| Fault | p99 of each second | The same at 7a3de9ef, with a healthy 8 to 9 |
|---|---|---|
| 1% packet loss, later 3% | 7 to 8 | 9 to 12, and 28 once |
| 5% | 9 to 51 | 8 to 14, but 40 and 53 in the sixth and seventh second |
| 20% | 122, 65, then 9 to 13, and 56 once | 130, 149, then 9 to 13 |
| A delay of 20 to 40 ms | 80, 85, then 8 to 11 | 88, 45, then 9 to 12 |
| A disk of 100 operations/s | **75 to 97 throughout** | 78, 92, then 9 to 14 |
| Eight busy loops on the two cores | 47, 36, then 10 to 21 | 31, 32, then 10 to 17 |
| The whole run: p99, that of credits, calls over the timeout of 1 s | 25, 49, 1 | 9.7, 30, 15 |

With transfers and holds, a real partition stalled writes for 140 ms. p50 and p99 went from 3.5 and 8.4 to 6.3 and 17, and all groups paired 0.9 s after the heal.
Then the leaders' rack was partitioned from everything, lost power, and returned after 20 s. All paired within a second, without a violation.
But 8% of the calls failed during that outage. The partition reached two leading nodes last, so they had fenced their peers and committed alone before they lost the witness.
Their groups rightly waited for them. Any outage that takes a rack's link 50 ms before its path to the witness does that.

The run also showed [that lightly loaded nodes populate huge pages](../node/huge-pages.md#populating-ahead-of-use).

## Settings of the relays, on 28 machines

**Question.** Which number of relays, budget and spacing gives the shortest wait on each store, with real round trips? `measure_records` plays 300 leading nodes. The results are with [the relays](../witness/parallel-relay-reads.md).

## Backup and restore on 112 machines

**Question.** Do 16 processes with their own disks reach 80% of linear scaling? The results are with [the divided backup](../ledger/divided-backup.md).

## The fourth series (7a3de9ef)

**Questions.** Do the new relay budget and the read of all etcd members reach the targets on one copy? Do 600 nodes pair within a second with transfers?
What do a real partition and a rack's power loss cost? Which placement of leaders is better at this size, and what breaks at 1,950 nodes with a higher rate?

Eight relays had four cores each, and etcd ran with `GOGC=800`. Almost no CPU time was stolen. No history had a violation. The last two questions were left for the next series, to keep its budget.

| Run, p50 / p99 | Healthy | One copy | Over healthy (target) | The same for p99 at the leader | Worst second, longest call | Paired after | Failed calls |
|---|---|---|---|---|---|---|---|
| The floor | 3.6 / 13.4 | | | | | | |
| Payments, CAS service | 3.9 / 14.7 | 8.3 / 26 | 2.13 (1.8) | 3.0 (1.8) | 103, 144 | 1.01 s | 0 |
| etcd with TLS | 4.0 / 12.7 | 12.2 / 57 | 3.05 (2.5) | 8.8 | 189, 278 | 1.17 s | 0 |

Payments with the CAS service. Shares are of one core, for the median leading node.

| Phase | Time | Limit | Nodes done: half, 90%, last | User, kernel, waiting for a core; a flush runs | Mean waits of a write | Why the last were last |
|---|---|---|---|---|---|---|
| Healthy | p50 3.9, p99 14.7 (6.8 at the leader) | 3.6, 13.4: the floor | | 10%, 6%, 7%; 23% | Flush 0.5, peer 2.3 | Every other second had a p99 of 8, and the rest 13 to 21. The floor's p99 is as high, so the machines are the suspect. |
| Detection | | 50 | 67, 78, 93 | Not measured | | Not traced |
| Takeover | p99 of its first second 103 | About 60 | Fenced: 112, 123, 134 | 14%, 9%, 22%; 41% | Witness 7.5 | There is no tail. |
| One copy | p50 8.3, p99 26 (20 at the leader) | p50 about 5.4: three round trips | | 15%, 10%, 25%; 45% | Flush 0.6, **witness 6.5** | 9.5 on the busiest machines. The seconds alternated between 14 to 18 and 27 to 32. |
| Catch-up | 1,011 | Under 100 | 393, 428, 867 | 13%, 8%, 20%; 34% | Flush 0.6, peer 2.6 | Node 0 was last. |

1. The healthy p50 is 1.08 times the floor's. No machine was silent, and the largest node had 215 MB.
2. The wait for the witness is 6.5 ms where its two round trips take 3.6. The leaders' machines are 67% busy on one copy, and their nodes wait for a core for a quarter of the time. The relays use half a core each.
3. On etcd that wait is 11 ms, and its leader uses 3.7 cores.

### Transfers through a real partition and a power loss

Transfers and holds at 164,000 calls/s kept the machines 61 to 80% busy, at 880 µs per call. The faults came 6 to 8 s later than the report assumed, so its phases and its pairing times are wrong. These figures are from its seconds and the nodes' logs.

| Phase | p99 of each second | What happened |
|---|---|---|
| Healthy | 19 to 35 | 3 to 5% of the writes had one copy, because of bypasses. |
| The partition spreads, for about 2 s | 91, 107, 470, 1,166 | The longest call took 2.4 s. |
| Cut | 68 to 110, and 276 once | Both racks had leaders, after 10,377 CAS for 4,000 groups. Credits between them waited for the heal, up to 19 s. |
| The 17 s after the heal | 336 and 366, then from 189 down to 40 | The groups paired within about 2 s. Then up to 18% of the writes bypassed a node. |
| The leaders' rack has lost power | 258, then 31 to 89 | The other rack led every group 0.3 s later, and the longest call took 574 ms. |
| The 13 s after its return | 111 to 962, then down to 49 | The groups paired within 1.2 s of the first rejoin, and the bypasses returned. 128 calls got `OVERLOADED`. |

**The bypass is not limited to a small share under a general overload.** Nodes found themselves slow 359 times in 85 s, against once in the run with payments.

For the next run: the check of 14 million calls took 4.5 minutes and 12 GB on one machine, while the whole cluster was paid for. Use a shorter history, or give the coordinator more cores.
