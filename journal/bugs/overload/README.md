# Overload and memory: what the bugs taught

## Invariants

- A call is charged for all memory that it keeps, including [the buffer that it refers to](waiting-call-pins-message.md) and [its future](waiting-reads-exceed-budget.md).
- A call reserves its page [before the shard builds it](history-calls-exceed-memory-budget.md). [At most two reads](parked-reads-block-other-groups.md) hold such a reservation while they wait for a leader.
- A stalled group must not exhaust what healthy groups share, whether that is [the node's memory for calls](parked-calls-block-paired-groups.md) or [a client's window](stalled-group-closes-client-window.md).
- A forwarding node takes `OVERLOADED` as final, so [a stalled leader, which may be deposed, answers `UNAVAILABLE`](stalled-old-leader-stops-forwarding.md).
- The shard's thread never [blocks on its log output](blocked-log-pipe.md), and [a tick reconciles a bounded number of groups](tick-reconciles-all-candidates.md).

## Recurring causes

- A path bypassed every budget, as [reflection streams](reflection-streams-memory.md) and [an operator's reads](read-replica-ignores-memory-budget.md) did.
- A stream waited for one resource while it held another, such as [the HTTP/2 window](batch-streams-deadlock.md) or [its position in a semaphore](cancelled-batch-blocks-node.md).
- Overload sustained itself. The node [spent its CPU on calls that it could not finish](unary-retries-collapse-node.md), or [a resynchronization delayed heartbeats and caused the next one](many-groups.md).
- A fixed amount did not fit the smallest budget, such as [a consumer's reservation](small-memory-budget-refuses-every-consumer.md) or [the number of lookup threads](lookup-threads-exceed-memory-budget.md).
- A lack of [threads](thread-limit.md) or [file descriptors](connections-starve-storage.md) counted as a fatal error or as corruption.

## Rejected fixes

- [Charging a message as it arrives](batch-streams-deadlock.md) would deadlock on incomplete messages.
- [Charging each call for its whole message](waiting-call-pins-message.md) would let a few small calls fill the budget.
- [Releasing the reservation of a waiting read](parked-reads-block-other-groups.md) would let all such reads build uncharged pages when their group returns.
- [Counting cancellations as evidence of overload](idle-node-sheds-connection.md) made an idle node shed a client whose link had stalled.
- [Queueing every log line](blocked-log-pipe.md) would lose the last lines in a crash.
