# The shard's decisions as pure functions

## Problem

The failure detector returned one of six levels that named actions, and the reconciliation chose a second level to compare it with. So each rule was in two places.
`reconcile_leadership` had 12 flags, and three other functions also decided who leads. None could be tested without two shards.

## Failover

| Option | Result |
|---|---|
| One function from a failure to a delay, as in commit 39093ce | It has one start time for each failure. The signs of 0.4.0 have different ones, and an excused flush can get shorter, so timings would have changed. |
| The detector returns evidence, and predicates decide (chosen) | Seeds 0 to 1,999 of the simulator gave the same value for each of its 110 counts before and after. |

Groups must still be woken when a timeout expires. `count_expired_timeouts` serves only that purpose.
A preferred rack can become a field of `FenceInput` and `CampaignInput`, with a further entry in `FailureTimeouts`. Batching belongs to the caller, since no decision has a side effect.

## Leadership

Each replica has a rank: running, free space, intact, role in the placement. A test over all pairs of ranks shows that two replicas with the same inputs agree.
The flags did not: a leaving node handed over to a full and corrupt peer, which then handed back.

The plain order needed two exceptions. The space of a leaving node counts only while an append waits, or a move would never end. Two full nodes do not
transfer for the placement alone.

Three behaviors changed. Between two full nodes, the intact one leads. The better rank also campaigns first, where the primary did even with a full disk. A full leader whose peer is stopping
answers `DISK_FULL` instead of `UNAVAILABLE`. Seeds 0 to 5,999 pass before and after.

## Size

The two commits removed 638 lines and added 1,500, of which 232 are table tests. The named inputs make the code longer than the flags were.
