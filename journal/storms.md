# The storms of a rack cut with 600 nodes

## Problem

`many-nodes` stalled for 138 to 380 ms, with a solo p99 of 3.6 to 29 ms and a catch-up p99 of 60 to 112 ms. On etcd with three relays the
storm took 2 to 5 s. On a busy machine it did not end within the cut: etcd lost its leader, and 20,828 calls failed.

## What the work was

The method was the latency of each 100 ms of the history, beside a system-wide `perf record` cut into the same intervals, and counts of log lines.

| Time | Work |
|---|---|
| Always | 600 mostly idle processes take 10 cores. A wake-up finds cold caches, so the number of wake-ups is the cost. |
| Cut, 0 to 600 ms | Each group fences at its first write, with a flush and a request of its own. An unanswered ping was checked every 2.5 ms. |
| 600 and 800 ms | All nodes fence their idle groups, and then read for their idle followers. The WAL threads take 5.5 cores instead of 1.6, and the witness's flushes queue on the same disk. The longest stall was here. |
| Heal | Both ends of each link complete a handshake. Then come four flushes per link, and the WAL threads take 4 cores for 500 ms. |

Connects and closes took 3% of the heal's CPU time. Log lines and thread starts did not show in the profile, and there were about 80 transfers.

etcd alone applies 4,000 writes from 600 clients in 140 to 190 ms. The cascade came from what nodes did once it was slower than their timeouts:

| After | Each node |
|---|---|
| 30 ms | Took the relay for dead, and probed etcd itself: up to 5,000 requests/s in all |
| 75 ms | Campaigned for each group that a client asked about, because a store with no outstanding call counted as fast |
| 300 ms | Opened new connections to all members, and 1.2 s later failed the calls on the old one: 3,360 replacements and 15,938 unknown outcomes in one run |

With etcd on three machines of its own, and the 600 processes on 30 others, even the old build stalled for only 233 and 262 ms. So the
cascade needs an etcd that is short of CPU time.

## Changes

1. Idle leaders join a fence once a call has arrived after the detection. Taking any waiting call as that evidence was rejected: it may
   have been in flight when the clients lost the rack, which would then win all the node's groups.
2. Idle campaigns and catch-up start after a delay that grows with the node's ID. That costs up to 1.8 s on one copy at 600 nodes, and 21 ms at 8.
3. A ping is checked every 10 ms, and after an outage the arbiter's dial goes first.
4. A probe that is overdue stops further ones from being pipelined.
5. The fallback from a relay waits four of the store's spacings, and a follower judges the store by its last reply since the failure.
6. The silence after which a node leaves an etcd member grows with the cluster.

They were measured in three steps, not one by one. The builds also have the larger descriptor table and the new order of a witness vote
(`catch-up-tail.md`). Runs of 18 s, in ms:

| Changes | Store | Machine | Stall | Solo p99 | Catch-up p99 |
|---|---|---|---|---|---|
| 1 to 4, with 2 ms per node | CAS | Idle | 96, 123 | 5.8, 7.9 | 11, 27 |
| The same | etcd | Idle | 505, 1,563 | 17, 135 | 184, 193 |
| The same, and a relay sends 4 probes per round trip instead of 16 | etcd | Idle | 1,743, 2,867 | 31, 67 | 48, 65 |
| 1 to 5, with 3 ms per node | etcd | Busy | 1,806, 1,920 | 83, 102 | 170, 1,443 |
| All | etcd | Busy | 538, 600 | 17, 30 | 66, 70 |
| All, at `6dcdf6e`, for 19 s | CAS | Idle | 86, 90, 83 | 5.1, 6.6, 3.5 | 28, 8.4, 9.0 |
| The same | etcd | Idle | 438, 287, 516 | 19, 24, 14 | 69, 24, 59 |

In the run with a catch-up p99 of 28 ms, the host withheld 1% of the CPU time, against 0.1% in the other two. On etcd the machine is 80%
busy during the stall. Afterwards the solo p50 is 5 ms, and nearly all writes above 15 ms fall into intervals of 0.3 to 0.6 s that recur every
3 s. That is the period of a node's record and of a solo leader's read of the metadata, and these nodes all started together. A random phase
for both is the next thing to try.

## What failed

- Fewer probes per round trip were meant to leave etcd more time for the fences. They did not, and with etcd on its own machines that build
  had a solo p50 of 20 and 26 ms against 14. It was removed. Those runs were not repeated without it.
- Change 6 had no effect at first, because a wrapper of the store took the trait's empty default. The times of the replacements in the logs showed it.
- Change 1 first queued the idle groups without marking them as ready, so a refused pairing could repeat without end. 3 of 12,000 simulated
  seeds showed that.
- `GOGC=3000` for etcd gained nothing in two runs on a busy machine.
