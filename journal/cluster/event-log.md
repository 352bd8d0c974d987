# Logging and checking replicas in production

## Problem

No log line recorded an election, a fence, a pairing or a trim, and `Replica::validate` ran only in tests. An
acknowledgement beyond the leader's log was dropped exactly like a late one.

## Logging

| Option | Judgement |
|---|---|
| One line per event | A rack cut has about five events per group: 5,000 synchronous writes on the thread of a node with 1,000 replicas, in the middle of the failover. Not built. |
| A rate limit that drops lines | Loses which groups had one copy, which is the question after an incident. Not built. |
| One line per kind, cause and peer, with every group as ranges (chosen) | The failover of 1,000 groups is tested to take fewer than 100 `fenced` lines. A node with 13 replicas gets a line per event. |

Events come from comparing two statuses, in one place, so a new path through consensus cannot forget to log. The first
version also guessed a fence's cause from the state afterwards, with "far behind" as the default. That would have
mislabelled any cause added later, so the code that decides to fence now names it.

A SIGKILL loses up to half a second of events. A fatal error and a graceful stop write them first.

## Halting

A halt is not durable. A durable stop would need a new format and a forced recovery for what is most likely a flipped bit
or a bug in volatile state. After a restart, real divergence is still caught by the comparison of committed entries.

Before the checks were trusted in production, the model check and 1,500 simulation seeds ran with every halt as a
violation. None occurred, which is the evidence that a second leader of one term, and a read round that was never
started, are impossible and not merely rare.
