# Slow nodes

## Problem

A commit needs both copies. With 24 nodes at 6,000 payments/s, one disk whose flushes take 30 ms longer took the cluster's p99 from
3 to 59 ms for as long as it lasted. It was not slow enough to count as failed, and no metric named it.

## Options

| Option | Result |
|---|---|
| Fence the slow replica | Not built: it gives up a copy, which the user values more than latency. |
| Move only the leaders away | Not built: the follower's flush is in every commit too. |
| Move the replicas, with the learner of a planned move | Chosen. It needs no new protocol step. |

Detection had to ignore load, catch-up and a noisy host:

- The statistic is the lowest mean of the last five seconds that had samples. A pause raises one or two of them. A median per second
  would miss a disk that is slow in every tenth flush, which breaks the p99 as well.
- The flush is timed on the WAL's thread. Timed by the shard, it would include the delays of an overloaded event loop.
- A node that writes over 32 MB/s and twice the median is exempt. For acknowledgements, so is a node with 20,000 operations/s. A linear
  allowance for load would not do: a saturated shard has 50 times the latency at 1.5 times the load.
- The value outlives an idle period. Otherwise an emptied node would look healthy, and be the first destination of the next move.

The first rule for acknowledgements needed a leader with one slow and one fast follower. With 4 nodes and 8 groups each leader has a single
follower, and a slow network was never found. Now any fast round trip of the reporter, in either role, makes it credible.

"Busiest first" costs the data path nothing: the controller subtracts the slow node's last indexes of two polls. Which moves to cancel is in
the controller's memory and not in the metadata, so a controller that restarts lets them finish.

## Result

`slow-node.toml` with the fault from 5 to 35 s, three runs alternating with 0.2.0 on an idle 32-core machine, at `210d9a9`:

| | 0.2.0 | Now |
|---|---|---|
| `slow` in the status after | never | 5, 5, 5 s |
| Seconds with a p99 of 51 to 60 ms | all 30 | 12, 11, 10 |
| p99 of each later second | | 2 to 3 ms |
| Single-copy acknowledgements, failed calls | 0 | 0 |

In its first second the status named the acknowledgements and not the flushes, because a peer's five windows filled first.
At the user's size the moves copy 267 GB, so the relief is gradual there.
