# Clients: what the bugs taught

## Invariants

- An address does not identify a node. [Clients](client-writes-to-other-cluster.md) and [forwarding nodes](forwarding-to-other-cluster.md) compare the cluster's identity before they send a call.
- A call that may have applied [has an unknown outcome](java-close-reports-applied-commit-as-not-applied.md). A refusal that depends on the log [needs a proof of leadership](stale-leader-sequence-gap.md).
- An answer from an idempotency key [must outlast the delayed attempts of the same call](delayed-attempt-applies-after-key-expiry.md).
- Producer IDs are seeded from the operating system, because [forked workers inherit a random generator](forked-workers-share-producer.md).
- An interrupted iterator must neither [skip a page](signal-drops-subscription-reply.md) nor [repeat a delivered one](async-iterator-repeats-delivered-page.md).

## Recurring causes

- A client refreshed its metadata only after an error, so it missed [a replaced follower](client-misses-new-replica.md) or [the replacement of all nodes](idle-client-loses-replaced-cluster.md).
- Retry loops trusted leader hints, which can be [stale](retry-loop-follows-stale-hint.md) or [cyclic](retry-loop-follows-cycle-of-hints.md).
- Only a complete reply counted as progress, so a slow link [lost a working connection](large-append-never-completes.md) or [every page](subscriptions-discard-every-reply.md).
- The asyncio iterator infers from references whether the program has seen a reply. Each new rule missed [another way to hold a task](async-iterator-skips-page-after-timeout-around-nested-gather.md) or [blocked the event loop](async-iterator-collects-garbage-for-each-page.md).
- One thread or greenlet delivered all results, and a single exception ended it, in [Java](java-client-hangs-after-heap-exhaustion.md) and under [gevent](gevent-client-hangs-after-interrupt.md).

## Rejected fixes

- [Refreshing the metadata at each lost connection](idle-client-loses-replaced-cluster.md) loads the nodes during a failover, and misses a client without a connection.
- [Postponing a key's expiry in the leader's memory](delayed-attempt-applies-after-key-expiry.md) fails at a failover.
- [A timestamp of the first attempt](unbounded-delay-repeats-payment.md) relies on each client's clock, and protects no client that omits it.
- [Progress of the sender's socket](large-append-never-completes.md) proves nothing, because buffers take the whole window.
- [Exempting transfers that wait for credits from the client's windows](credit-waits-fill-client-windows.md) would leave their overload without a limit.
