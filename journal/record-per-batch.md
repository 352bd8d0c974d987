# A node record for each batch on one copy

## Problem

In 0.3.0 a solo leader acknowledged after a probe, which leaves no trace in the store, and read without any call. Four scripts showed
lost writes or stale reads: a snapshot or a clone from between two records, a replaced machine, and a relay for another store. While an
acknowledgement writes nothing, a power loss at the snapshot and a restore of that snapshot leave the same disk and the same store.

## Design

A solo entry commits after the store has confirmed a stamp that follows it in the WAL. A solo read waits for a later call on the record.
No stored or sent format changes, so a node is protected from its first start, beside nodes of any release.

| Question | Option | Verdict |
|---|---|---|
| What waits | The reply, as for a probe | Not built. Reads, subscriptions and a returning peer would see an entry that a restore can still undo. |
| | The commit | Chosen. One condition covers them all. An isolated leader then collects uncommitted entries, so it stops logging after 1 s. |
| Reads | A lease of two periods | Not built. It would make promise 3 depend on clocks. |
| | A call that was sent after the read | Chosen. A write in progress serves as that call, and an idle node only reads. |
| Load on the store | Pipelined writes | Not built. Each CAS needs the previous version, and one call in flight makes a slow store get fewer calls. |
| Timeout | The 500 ms of periodic calls | A lost reply would stall all groups of the node, and a slower store would get extra calls. It is now 50 ms plus two round trips. |
| A rejoined pair that still reports one copy | Wait for the record too | Not built. One restart of a follower in a witness outage would stop all writes. The node writes a record at once, without waiting. |

Removed: the wait for a probe, the shorter period on one copy, the rule for probes after a pause, and the two periods for which a relay
counted. Relays now carry only the probes of the failure detector.

The first version accepted any reply that showed the stamp. In simulator seed 319 the isolation check then failed, and it passed once
the reply also had to answer a call that was sent after the entry.

## What remains

A pair that has rejoined without the witness acknowledges with `copies = 1`. Execution A: the survivor loses power before the rejoin, and
reboots. Execution B: it rejoins and acknowledges without the store, and is then restored to that earlier disk. With the peer silent, it
sees the same disk and store in both, and must resume in A. Only refusing the pair's writes would close this.

## Cost

A group on one copy serves neither reads nor writes while the store is unreachable or lost, and no writes while it refuses writes.
