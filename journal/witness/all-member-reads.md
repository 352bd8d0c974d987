# Reading etcd in one round trip

This continues [the relays' parallel reads](parallel-relay-reads.md). Times are in ms.

## Problem

At 600 nodes a commit on one copy took 3.5 times the healthy p50 on etcd, and waited 8.6 for the witness against 4.2 with the CAS service.

| Wait of a write, in round trips | etcd before | Now | CAS service |
|---|---|---|---|
| Node to relay and back | 1 | 1 | 1 |
| Half of the relay's spacing | 1.2 ms with 12 relays | The same | 0.75 ms |
| Relay to store and back | 1 | 1, to the slowest of three | 1 |
| The read index that is already running | 0.5 | None | |
| Its own read index, whose loop also waits for each flush of a member | 1 | None | |
| The next confirmation | | Overlaps the read | About 0.6 ms |

The relays already read from etcd's leader.

## Options

| Option | Verdict |
|---|---|
| A cache that one read of the revision validates | It saves no round trip. The nodes write 500 records per second, so the revision often changes, and a restore can repeat one. |
| Only the keys that have changed | etcd loads every key of the range before it filters by `min_mod_revision`. A watch would work, but a cache must then survive restores, compactions and the revisions of etcd's other users. Not built. |
| The leader's values and a follower's status | The status has the applied term. It cannot show that this leader lost and regained its office. |
| **The applied state of all members** | Built. It keeps no state. |
| The same, and the members take turns to return the values | Built in 0497f016, and removed. See the results. |

An etcd member applies only committed entries, and answers a write or a linearizable read only after it has applied that entry itself. After a restart it serves no client until
its own entry has been applied. So the highest revision of all members covers everything that a client has seen. We read this in the sources of 3.5.30 (`Txn` in `v3_server.go`, and
`kvstore_txn.go`), and the wait at the start also in `embed/serve.go` of 3.4.42 and 3.6.18.

A batch sends four transactions at once: the keys to the leader and an empty one to each other member, all serializable, and a linearizable read of the revision to the leader, the *confirmation*.
The values count if their revision is the highest. Otherwise the relay reads them again, and then makes an ordinary read.

| Hazard | Guard |
|---|---|
| Members that are cut from each other would answer for ever, [which was a bug](../bugs/witness/relay-answers-without-majority.md). | The batch waits for the next confirmation that reaches the relay. After such a cut, only those already on their way arrive. A write that is acknowledged in that round trip has reached every member after its append. |
| A slow or dead member | The batch's own confirmation replaces its answer. A member that fails the poll turns the path off. |
| A member that the relay does not ask | Every writer uses `witness.endpoints`, all of which the relay asks. In case a node has a new endpoint first, the path also needs member lists, under a second old, that name exactly the members that answer. That is the only clock, and it guards only that procedure. |
| A load balancer, or the cache of `etcd grpc-proxy` | The answers of each batch must have the IDs of all members. The proxy caches ranges, but passes every transaction on. |
| A restore or a compaction | Nothing is kept, and no read names a revision. Values come only from the member that confirms, so one from before a restore supplies none. |
| No TLS | The path is off, because one flipped bit can turn a read into a delete. |

## Results

`measure_records` with 299 nodes and 150,000 writes/s on 13 machines, three store machines of eight cores, relays of four, and etcd 3.5.30 with TLS. Each series had other hosts, with a round trip that we estimate at 1.6.
Each figure is the median over the 13 machines in one run of 5 s: p50 / p99 of the wait. Several figures are repeats.

| Series | Relays, their reads/s | Ordinary read | All members | With turns | CAS service at 8,000/s |
|---|---|---|---|---|---|
| 1 | 12, 5,000 | 8.2 / 23 | 7.0 / 35 and 7.1 / 31, with other pacing of the nodes | | 4.65 / 8.6 |
| | 8, 5,000 | | 6.5 / 27 | | 4.7 / 8.7 |
| 2 | 12, 5,000 | 8.5 / 29, 9.7 / 30 | 8.0 / 42, 7.9 / 52 | | 4.5 / 7.9 |
| | 8, 5,000 | 9.1 / 30 | 7.2 / 44, 7.3 / 30 | | |
| | 8, 3,500 | | 6.7 / 32 | | |
| | 8, 5,000, `GOGC=800` and a backend commit every 2 s | 7.3 / 20 | 5.9 / 23 | | |
| 3 | 8, 3,500 | 6.2 / 46 | **5.3 / 12.5, 5.4 / 12.8** | 5.8 / 15, 5.3 / 15 | 4.2 / 7.9 |
| | The same with `GOGC=800` | | 5.4 / 12 | 5.6 / 22 | |
| | The same with record writes spread over the period | 7.05 / 13 | 5.6 / 12 | 6.2 / 13 | 4.45 / 8.3 |

Series 3 ran the code of 0497f016, with a switch that took all values from the leader. Series 1 and 2 also repeated a read whose confirmation had a higher revision, which is needless.

- **The median falls by 0.5 to 2. The p99 does not, and on a slow leader it rose.** In series 2 the leader used 3.7 cores, its keys took 1.3 longer than a follower's empty answer, and a confirmation 7 to 10.
  With `GOGC=800` the keys cost nothing, and the longer commit interval alone gained nothing. So etcd's garbage collector is the limit there.
- **Our guess that turns would relieve the leader was not confirmed.** They ran only on the faster hosts of series 3, where a follower that lacks the latest write costs more than they save.
- A follower now uses 1.3 to 2.2 cores instead of 0.5. An empty transaction costs about 300 µs on these machines.
- Fewer relays are faster while they have spare CPU, because each reads more often.
- Splitting the keys into transactions of eight raised the wait to 10.9. Not waiting for the confirmation would save 0.3.

The CAS service, in series 1:

| Change | Wait | Verdict |
|---|---|---|
| 5,000, 8,000 and 12,000 reads/s | 5.4 / 11.4, 4.65 / 8.6, 4.56 / 8.3 | The default of 8,000 stays. |
| Confirmations 0.4 instead of 1 apart | 4.56 / 10.2, and 4.44 / 9.0 at 12,000 | Not kept, because of the p99. |
| No wait for the next confirmation | 4.0 / 8.8 | Not kept. Any bound on the age of the last one is a lease. |
| Eight probes of a node in flight, or no pacing by the transit time | 4.43 and 4.40, against 4.44 | No gain. |
| No relays | 7.0 / 13.8 | |

On one busy machine, two relays before the CAS service raised the p50 from 2 or 3 to 6 or 8 at 12,000 writes/s, and from 8 or 9 to 11 or 13 at 75,000. So `local up` starts relays only for etcd.

### Full size (7a3de9ef)

600 nodes at 150,000 payments/s with eight relays, one run each, on slower hosts than those of the last series. **Both targets are still missed.**

| Store | Healthy | One copy | p50 over healthy: before, now (target) | Mean wait for the witness |
|---|---|---|---|---|
| CAS service | 3.87 / 14.7 | 8.26 / 26 | 2.15, 2.13 (1.8) | 6.5 |
| etcd with `GOGC=800` | 4.0 / 12.7 | 12.2 / 57 | 3.5, 3.05 (2.5) | 11.0 |

A write waits 2.3 for its peer, so two round trips are about 4. Leading nodes waited for a core for a quarter of the time, and the busiest etcd member used 3.7 cores, as in series 2.
The next step for etcd is to take the keys off its leader, with a watch, or with the turns of 0497f016 if they gain on such hosts.

## Checks

| Check | What it covers |
|---|---|
| `all_member_read::tests` | The real reader, in every order of its calls and for every set of members that have applied a write |
| `twinlog-model`, `relays::parallel_read` | The rules of the CAS service's read over an abstract Raft, in 3.7 million states. Leaving out any of its five rules gives a counterexample. It is no check of their code, and has no wiped directory. |
| `twinlog-model`, `relays::route` | The real `RollbackGuard` and `RelayCheck` with a clock: promise 4, the window of R17, and a relay that answers wrongly |
| `stores::all_member_reads` | What the read assumes of a real etcd, with a restricted user and a paused member |
| `upgrade::relays` | Writes on one copy with a relay, nodes and CAS processes of 0.6.0, in each mix of the upgrade and of the step back |

`upgrade::relays` passed 16 of 20 runs. The other four ran together while a benchmark of higher priority starved the machine, so that the CAS processes lost each other and writes timed out.

The model of the route found one fault. A node that had learnt of its latest record through a relay accepted an earlier one from it, and then logged an outdated reading and tested the store for a rollback.
`RelayCheck` now counts relayed readings too. The simulator's relays still make ordinary reads.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | In an election of etcd no confirmation arrives, and a batch fails after a second, as before. |
| One copy with a tail | The case itself. |
| A move or rebuild | None. A node's new key is read like any other. |
| A forced recovery and its repair | The member that has answered the recovery has the identity's new version, and is asked. |
| Backup and restore | A restored etcd returns its own values, because nothing is cached. No test restores three members behind a relay. |
| Retention | None. |
| A full disk | The transactions only read. If etcd refuses one, the relay makes an ordinary read. |
| Access lists | The etcd user needs no new right. |
| A wrong clock | Only the age of the member list uses a clock, the monotonic one. |
| The rolling upgrade | No message of twinlog changes. |
