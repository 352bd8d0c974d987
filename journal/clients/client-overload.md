# The client under overload

## Problem

`peak.toml` on a machine that was busy with other work could serve about a quarter of the offered 750,000 writes/s. Of
4.5 million appends, 1.5 million ended with an unknown outcome and 0.6 million succeeded, and a profile of the clients
was dominated by resending.

I had expected the limit on pending bytes (about 160,000 calls per client) to keep the queueing delay below the
timeout. That holds only while the cluster is fast. Once the backlog is a whole timeout long, every call leaves the client
with no time left, and the nodes commit records whose callers have given up.

## Measurement

The shared machine was too noisy for comparisons, so `dispatcher/tests/overload.rs` models one node on virtual time:
10,000 appends/s, a queue of 400 ms, 500 skewed groups, and a refusal that costs a quarter of an append. It is offered 2
or 5 times its capacity for 10 s. Each cell has the figure for 2 times, then for 5 times.

| Client | Goodput, % of capacity | Refusals, % of capacity | Unknown outcomes | Backlog gone after |
|---|---|---|---|---|
| Window and backoff per group only | 80, 64 | 103, 125 | 26,422, 48,772 | 6.3 s, 6.7 s |
| + calls near their deadline are not sent | 90, 87 | 50, 71 | 0, 0 | 5.1 s, 6.0 s |
| + a window per node, groups in turn | 99, 99 | under 1 | 0, 0 | 5.0 s, 6.0 s |
| + calls fail after a fifth of their timeout in that queue (chosen) | 99, 99 | under 1 | 0, 0 | 1.4 s, 1.6 s |

With the last two steps, the second gains nothing in this model. It stays for backlogs that cause no `OVERLOADED`
reply, such as one hot group at its limit of unconfirmed sequences, and the end of an outage.

Overload is a property of the node, and 500 independent windows that each double per round trip cannot find its
capacity. One refusal also dooms the group's later appends, because of `after_sequence`.

## Rejected

- Scaling the hedge delay with the node's average latency, so that a slow node is not probed. Built and measured: no
  change in any column, because busy groups make progress in every round trip. Removed.
- A fixed window per node. The calls of one unavailable group would fill it and block the healthy groups. The window
  starts unlimited, and applies only after the node has refused a call.
- Keeping the backlog in the connection's queue. A resent append would go to the back, behind a second of successors that
  all get `SEQUENCE_GAP`. The backlog stays in the groups, and the connection holds a queue of groups.
- Refusing new calls while the oldest is too old. The delay then oscillates, up to the threshold times the load factor.

## A hundred clients

The model has one client, and hid three faults. Two real nodes were pinned to one core, on which they answer about 35,000
payments/s from 100 clients. They were offered twice that for 6 s, with a timeout of 1.5 s. The machine was busy, and each row is one
or two runs.

| Client | Successes per second, in thousands | Calls that timed out |
|---|---|---|
| Before | 14, 8, 6, 11, 21, 8 | 209,000 |
| + only the part of a silence beyond 75 ms is a stall, and the smallest window is 4 instead of 32 | 12, 4, 4, 4, 3, 7 and 7, 13, 9, 18, 23, 24 | 4,000 and 14,000 |
| + a node is pinged only after 70 ms of silence (chosen) | 48, 48, 29, 26, 19, 24 | 8,000 |

- A round trip to an overloaded node is longer than 75 ms, so all of it counted as a stall, and no backlog was ever shed.
- Fixing that alone gained nothing. The hedge timers of the waiting groups pinged each node every 10 ms, up to 20,000 pings/s in all.
- A small window is filled by calls that a node rightly holds. Waiting reads no longer count, and a node that answers pings
  but decides nothing gets one more call per ping.

At four times the capacity that client reached 12,000 to 19,000/s, and a third of the nodes' calls were probes and refusals. So
probes are now earned by answered calls and not by offered ones. In a later series, in which 35,000/s offered gave 27,000/s,
70,000/s gave 20,000 and 23,000/s, and 140,000/s gave 31,000/s. p99 was 10 to 32 ms in the second second after each overload.
