# A thousand clients on four nodes

## Problem

In one run of `workloads/many-connections.toml`, 319 of 30,000 payments/s succeeded. It is a feedback loop that needs a shortage of CPU time to start.
On 32 idle cores, six runs failed no call, with or without the change below. On a busy machine, with the nodes on four cores and 8,000 payments/s,
0.6.0 answered under 100 calls/s for 10 s in one run, and collapsed for 3 s in another. In that one, the nodes got 53,000 leader queries and 13,000 appends at followers, while about 24,000 calls were slow.

A client with 30 calls/s shares no message between calls, so a query or a ping costs a node about as much as a payment. The limit of one query per ten answers had a floor of 20 per second,
which is most of that client's rate, and a node was pinged after each 45 ms of silence. So once calls took 50 ms, the load tripled.

## Options

The figures are further messages for each append, on virtual time, if calls take 100, 400 or 1,500 ms.

| Option | Messages | Verdict |
|---|---|---|
| 0.6.0 | 1.75, 2.15, 2.49 | |
| A probe delay that follows the client's latency | | Not built. One slow node among 600 would delay every failover. |
| One probe per node at a time, at growing intervals | Under 0.5 | The simulated hang of a node stalled calls for 268 ms instead of 157. Each follower needs a query to start its own detection. |
| The same, with a first probe to each follower | Under 0.5 | 195 ms |
| **The old rate for 300 ms, then intervals of half the duration of the slowness, up to 1 s** | 0.23, 0.25, 0.27 | Chosen. It applies only to a node that has sent something meanwhile, and ends with its first timely answer. |

A node that has answered every call late for seconds, and then hangs, is noticed up to 1 s later. Pings keep their rate while a node's window is full and it decides no call, because each answer admits a call of another group.

## The cause of the collapse

The clients' probes were not the main cause. In a collapse, a node had acknowledged nearly every append, but after 2.2 s on average, although its replication took 7 ms and it refused almost nothing.
One task passes all replies from the shard to their streams, and Tokio's cooperative budget made it yield after 128 streams. It then waited behind the tasks of 1,000 connections, each of which admitted further calls.
So its unbounded queue grew, behind every limit on admission. It now takes all waiting replies at once. Our first guess, a queue in the sockets, was wrong: they held under 1 KB.

The four nodes shared two cores, and the load had twelve others, on a busy machine with raised priorities. Successes of 146,816 payments, in alternating runs of 4.9 s:

| Replies | Runs |
|---|---|
| 128 streams per turn | 4,041, 19,321, 7,502 |
| **All** | 124,336, 30,032, 116,166 |

With four cores, the old build collapsed in two of three runs, and the new one in none of two. Half a core per node is too little for 30,000 payments/s from separate connections, at about 75 µs each.

## Sockets take turns

On a quiet machine with 4 s of warm-up, half a core per node still collapsed. Tokio runs tasks in the order of their wake-ups, so each step of a call, the shard and the peer links probably waited for 1,000 connections.
A socket now needs a turn for each read to its end, of which a round has 32. It asks for the next at the end of the last, so a node that keeps up delays nothing. The three witness processes shared the two cores too.

| Successes of 179,716 payments in 6 s | Alternating runs |
|---|---|
| Without turns | 58, 40 |
| **With turns** | 104,812, 121,233 |

**Most other calls still time out, and few get `OVERLOADED`,** because a node counts a wait only from the read of the socket. The next step is to count the wait for the turn. That was not built:
it is only an upper bound on a call's age, and a refusal costs most of what a payment costs here.

## A hung node and the other groups

Four nodes were paused in turn for 2 s, under transfers of which half had one payee. No call failed, because their groups fail over.
What remained is the client's memory: calls to a group without a successor, and transfers that wait for a credit there, could fill `max_pending_bytes`. That takes about 20,000 such calls/s.
Above half of it, transfers now do not wait, and a group that has been silent for a fifth of the timeout gets no new call while others answer. On virtual time, the pending calls stay at 151 of 300 instead of 501.
`hung_leader_of_a_hot_payee_fails_no_call_of_another_group` checks this on real nodes, without a successor. `workloads/hung-payee.toml` failed no call in four of six runs, with a p99 of 0.1 to 0.8 s in the first second of each hang. One on a busy machine had 1,124 `OVERLOADED`.
**In the only run on a quiet machine, 2,564 calls timed out in the third hang, and credits waited for 46 s.** They resumed 60 s after the first hang, of node 0, which suggests a barrier that timed out. That run kept no logs. An `async` call could wait instead of failing, but a later call to its group could then overtake it.

## Where features meet

| Feature | Effect |
|---|---|
| Failover | Its first 300 ms, and any hang of a timely node, have the probes of 0.6.0. An outage of all groups refuses no call. |
| One copy with a tail | A slow witness makes its leaders slow, so they are probed less. |
| Move or rebuild; forced recovery and repair; retention; full disk; access lists; wrong clock; rolling upgrade | None. Only the client's timing changes. |
| Backup and restore | A refused call is `OVERLOADED` and not applied, as from a full window. |
