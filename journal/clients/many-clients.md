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

## The collapse is not shown to be gone

Three alternating pairs of debug builds ran 6,000 payments/s with the nodes on four cores, while the machine's load average rose from 120 to 345. **All six collapsed.**
Of 35,756 payments, 11, 838 and 6,830 succeeded with the old client, and 375, 94 and 5,100 with the new one. The nodes refused 7,400, 9,200 and 68,700 leader queries, against 13,900, 3,600 and 11,900.
The machine probably lacked the CPU time for the payments alone, so these runs do not compare the clients. They show a second cause: most calls timed out with an unknown outcome, and almost none got `OVERLOADED`.
A node counts a call's wait from the read of its socket. With 1,000 connections the queue is probably before that read, so the node spends its time on calls that have expired.
The next step is to count the wait from the previous read of that connection while the thread is saturated, as for [unary calls](../node/unary-overload.md).

## A hung node and the other groups

Four nodes were paused in turn for 2 s, under transfers of which half had one payee. No call failed, because their groups fail over.
What remained is the client's memory: calls to a group without a successor, and transfers that wait for a credit there, could fill `max_pending_bytes`. That takes about 20,000 such calls/s.
Above half of it, transfers now do not wait, and a group that has been silent for a fifth of the timeout gets no new call while others answer. On virtual time, the pending calls stay at 151 of 300 instead of 501.
An `async` call could wait instead of failing, but a later call to its group could then overtake it.

## Where features meet

| Feature | Effect |
|---|---|
| Failover | Its first 300 ms, and any hang of a timely node, have the probes of 0.6.0. An outage of all groups refuses no call. |
| One copy with a tail | A slow witness makes its leaders slow, so they are probed less. |
| Move or rebuild; forced recovery and repair; retention; full disk; access lists; wrong clock; rolling upgrade | None. Only the client's timing changes. |
| Backup and restore | A refused call is `OVERLOADED` and not applied, as from a full window. |
