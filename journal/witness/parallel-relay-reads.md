# Relays that cost no round trip, and no window of loss

This continues [the batched reads](batched-reads.md).

## The window

A node that reached only its relay committed for 0.5 s after its first unanswered call to the store. In 0.6.0 every probe went to the store, so a node that could not reach it
acknowledged nothing, and a copy of its memory lacked at most the writes of a quarter of a period after its last record.

| Option | Verdict |
|---|---|
| A shorter timeout | It narrows the additional window, and never closes it. |
| Hold relayed reads while any call to the store is unanswered | Exact, but each record write would stall the node's commits, which is 4% of the time. |
| Relays carry the record writes | A relay's certificate could then write, [which was a bug](../bugs/security/relay-certificate-writes-registers.md). |
| **A probe takes a relay only until the next record is due** | The window is that of 0.6.0 by construction. |

The time counts from the proposal of the confirmed stamp: a quarter of a period if an entry waits, and otherwise a period. It is no lease, because it only chooses the route of a read.
The node writes early by a quarter of that time, up to 100 ms, which costs a third more record writes on the CAS service and 15% on etcd at 600 nodes.
Probes that bypass the relays keep to the budget spacing again, which the first version had lost.

## Two round trips

A write waited for three round trips: to the relay, to a process, and between two processes.

| Option | Verdict |
|---|---|
| The relay asks the leader and a follower at once | Linearizable, but it answers for ever while the processes are cut from each other, [which was a bug](../bugs/witness/relay-answers-without-majority.md). |
| Relay, follower, leader, relay | Strict, and 2.5 round trips. The leader would have to match two connections. |
| Any two processes, each waiting for its unapplied entries | It spreads the packets, but a wiped directory needs a new argument. The gain would be about 0.3 ms. |
| **At once, and the leader waits for the next confirmation of a follower** | Two round trips under load, and three when idle. |

Safety rests on the two answers to the relay, which were both requested after the append. The confirmation only shows that the processes still reach each other. It must arrive
after the read, but may have been requested before it. So after a cut between the processes, reads are answered until the confirmations on their way have arrived, and no clock is involved.
A write that is appended after the cut needs two hops to reach the leader, and those confirmations need one. If the processes are further from each other than the nodes are from them,
such a write can be acknowledged. Its node has then reached a majority of the witness, and the previous section bounds its window.

etcd has no such read. Its status names the applied term, which follows a vote, so a serializable read and a status prove nothing. [Asking all its members](all-member-reads.md) works.

## Results

`measure_records` with 299 nodes on 13 machines, three store machines with eight cores, and relays with two. The network is tunnelled in software. One run each, in ms.
That build spaced overlapping batches by 0.25 ms.

| Store | Relays | Their reads/s | Wait p50 at 7,800 writes/s | At 150,000/s: p50 / p99 | In service |
|---|---|---|---|---|---|
| CAS service, while a store machine seemed starved | None | | 8.6 | 16.4 / 45 | 8.2 |
| | 24 | Up to 16,000 | 12.5 | 18.8 / 46 | 13.7 |
| | 12 | Up to 8,000 | 10.1 | 16.1 / 38 | 11.3 |
| CAS service, 3 minutes later | 12 | 4,000 | 6.3 | **7.4 / 24** | 4.4 |
| | 6 | Up to 8,000 | 5.2 | 11.3, with saturated relays | |
| etcd with TLS | 12 | 2,500 | 10.8 | 13.9 / 41 | 9.5 |
| | 12 | 5,000 | 9.0 | **13.1 / 48** | 8.5 |
| | 12 | Up to 8,000 | 9.0 | 14.1 / 41 | 8.9 |
| | 24 | 5,000 | 11.5 | 16.0 / 56 | 11.5 |
| The same with a tenth of the record writes | 12 | 5,000 | 8.7 | 12.1 / 29 | 8.3 |

- **Our guess of 16,000 reads per second was wrong.** The packets of the batches and of the confirmations loaded the store's tunnels as much as the nodes' own reads had. The default became 5,000 for both stores,
  and overlapping batches are 1 ms apart. The two series differ in the machines' state too, so they do not separate that gain.
- **The 12.7 ms of an idle etcd are now 6.7.** Tokio's timers had started each batch up to 2 ms late, and the relays had shared etcd's machines. What is left is half a spacing, a round trip to the leader,
  and on average one and a half between the members, because etcd confirms one read index at a time.
- **Record writes were the wrong suspect for the median.** They cost etcd's reads 0.3 ms at p50, but 13 at p99.

### Full size (ddb3ed25)

600 nodes at 150,000 payments/s, with 12 relays and default settings, on hosts with a round trip of about 1 ms and no steal. One run each, in ms.

| Run | p50 healthy, on one copy | Ratio (target) | p99 on one copy | Mean wait for the witness |
|---|---|---|---|---|
| CAS service | 2.54, 5.46 | 2.15 (1.8), **missed** | 13.8, and 10.4 at the leader | 4.2 |
| etcd with TLS | 2.81, 9.86 | 3.5 (2.5), **missed** | 48 | 8.6 |
| 1,950 nodes at 20,000/s | 3.34, 6.19 | 1.85 (2.5) | | |

What stands in the way:

- **CAS service.** The wait must fall to 3.3. By calculation, about 2.3 of the 4.2 are the two round trips, 1.2 half of a relay's spacing, and the rest the confirmation and the node's pacing.
  So the spacing is the lever. With `measure_records` on such hosts, 12 relays gave a p50 of 4.3 to 4.8 at 5,000 reads per second, 3.6 to 4.0 at 8,000, and 3.5 to 4.0 at 12,000.
  **The default for the CAS service is now 8,000.** That 0.7 would give a ratio of about 1.9, and has not run at full size.
- **etcd.** The wait must fall to 5.6, and its 3.5 round trips take about 4. On one machine, without any network, the wait is already 3.8: half a spacing, 1.2 in etcd and the node's pacing.
  There a disk instead of memory added 0.35, a tenth of the record writes saved 0.1, and `GOGC=800` for etcd saved 0.45, and 2 at p99. No setting closes that gap.
  etcd's leader spends about 25 µs for each key that it reads. A relay could keep the values and read only the revision, if the nodes aligned their record writes so that it rarely changes.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The record of a tail's first entry is fresh, so the first probes take the relay. In an election of the store, a relay makes ordinary reads until a process reports its leadership. |
| One copy with a tail | The case itself. |
| A move or rebuild | A new record key or store identity has no confirmed stamp, so its probes go to the store. |
| A forced recovery and its repair | The leader reads the identity as before. A node that reaches only a relay stops within a period, and `recover` watches its record for two. |
| Backup and restore | A follower votes only for a leader with the boot ID that it knows, and a restarted leader has another. |
| Retention | None. |
| A full disk | The node writes no record, so after a period its reads go to the store, within the budget spacing. |
| Access lists | None. The new request reads only records and identities. |
| A wrong clock | No rule reads a wall clock. |
| The rolling upgrade | A leader of 0.6.0 reports no leadership, and followers of 0.6.0 refuse the request. The relay then makes an ordinary read. `upgrade::relays` runs that mix. |
