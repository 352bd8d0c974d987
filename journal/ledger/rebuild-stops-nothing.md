# A rebuild stops nothing

## Problem

A credit, a seal and a backup each waited for two copies, and a tail counted only if it continued the peer's log. An empty disk has no log. So for up to 35 minutes the payees of 13 groups got nothing,
and the whole cluster had no snapshot, no backup and no trim. Credits had an exemption for a dead peer that is being replaced, which a wipe, a restart and a change of holder all ended. The other three had none.

`rebuild_stops_credits.py` measures the first 60 s of a copy, on 6 nodes of one busy machine. Each cell is one run, 0.6.0 first. The new figures are of a development build.

| | Longest credit, s | `OUTBOX_FULL` | Failed snapshots | Age of the oldest record that no trim may take, s | Lag of the backup, s |
|---|---|---|---|---|---|
| Wipe | 58.7, **0.22** | 6,575, **0** | 10 of 11, **0 of 46** | 60, **5.9** | 59, **2.2** |
| `replace-node` | 0.30, **0.26** | 0, **0** | 10 of 10, **0 of 46** | 61, **5.9** | 61, **2.2** |
| The controller | 0.31, **0.22** | 0, **0** | 9 of 13, **0 of 46** | 60, **6.7** | 55, **2.2** |
| Restart with the disk, 0.6.0 | 0.24 | 0 | 0 of 50 | 5.9 | 2.1 |

On a far busier machine and a later commit, the longest credits took 0.86, 0.67 and 0.50 s, and the backup lagged 3.1 s. The script itself keeps 6 s of records. With 6 nodes, `replace-node` changed no holder in 0.6.0, as it did with 8.

## Which tail counts

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| No tail: the survivor suffices | Equal for an empty disk. But a peer that was only presumed lost can return after the survivor's loss, and then it and the tails have every paid debit. |
| Any tail, wherever it starts | It releases the debits of an epoch without a holder, which no second disk has had. |
| A tail that continues the lost peer, as in the exemption | Each change of holder copies up to 35 minutes of log while credits wait, and the leader must not compact it. One holder must have space for all of it. |
| **A tail that continues the lost peer and the earlier tails** | Chosen. A failed holder stops the commits too, so the next tail starts where the last has ended, and needs no backfill. |

- **The consensus code is unchanged.** The leader only raises `peer_index` in its requests, so that the holder retains the tail. `get_tail_index` stays 0, and with it `tail_protected`, and so no earlier tail is deleted.
- **Size.** A full holder seals its tail, and the next of three takes over with an empty one. 35 minutes of the user's load are 0.6 GB per node, against a budget of at least 27 GB each. When all three are full, credits wait.
- **With transfers, a tail in the own rack does not raise the copied index.** So after a rack cut, the tail takes the debits of the cut to the other rack.
- **A restart forgets the index,** and takes the end of the last paired epoch. The same holder then adopts its tail. After an earlier change of holder, it is one backfill.
- **Compacted entries are skipped.** No holder can get them, so the wait would last until the end of the rebuild.
- **The wiped node is the last choice as a holder.** It makes the rule work on two nodes, for groups with transfers.
- **Remote holders are ranked by a hash.** The choice by index shifted them on every node when one left. The successor in a ring of IDs was rejected: with the IDs of each rack in one block, all nodes choose the same.

`LogSafety` is the one decision. A follower that is fenced for being slow needs only its own case there.

## Trims

A group in a rebuild passes the probe of a sweep once its tail has its log. Its recovery either loses nothing, or the whole history, for which no cursor keeps enough.
A group beside a dead peer that is not being replaced still fails it, because its recovery after the loss of survivor and holder needs just those records.

Sweeps then always pass while the cursors stay in use, so every node would start one each 250 ms: up to 10 million probes per second at full size, by estimate.

| Option | Assessment |
|---|---|
| The answer names the rebuild, and the sweep pauses | A new format, and bursts of 2.4 million probes. |
| Nodes share the result of one sweep | The least work, but a result needs a start time on another node's clock. |
| **A token bucket for each node: 20 probes per second, and a burst of three sweeps** | Chosen. 12,000 per second at full size. The end of an outage is as fast as before. |

The cursors lag by one or two sweeps: up to 7 minutes with 4,000 groups, and 67 with 40,000.

## What the tests showed

- The simulator's checker took a tail of a later generation for a copy of a lost entry. No group without a peer had had a tail on two nodes before.
- Slow jobs cannot stand for a long copy to a node that leads other groups, because they stall its lookups too.
- At half the load, the other rack won the cut in `credits_of_a_rebuild_continue_in_and_after_a_rack_cut`, although only the survivor's rack had solo leaders. Credits between the racks then wait for the heal,
  as beside any dead node. A rebuild makes that known limit far more common, and the claim should weigh solo leaders above clients. That is not built, and the test keeps its first load.
- On two nodes, the history checker took a tail on the wiped node for a violation. It now allows one from the first wipe or forced recovery on.
- The backup needed no change. It already withdraws the times that a recovery reuses, and keeps the earlier snapshots, which are then the only copy of that group.

## Where features meet

The tests are in `testing/twinlog-sim/tests/simulation/rebuild.rs`.

| With | Behaviour |
|---|---|
| A failover | There is no second replica. A restart of the survivor, a rack cut and the loss of a holder are tested. |
| One copy with a tail | `copies`, `tail_protected` and `two_copy_offset` are unchanged, which the tests assert by their indexes. Without a holder, credits and seals wait. |
| A move or rebuild | A planned move keeps its peer, and is no rebuild. |
| A forced recovery and its repair | The time until the new peer is a rebuild too. A replaced peer that returns recovers every paid debit from two holders. If a holder is lost as well, the repair can be incomplete, since trims have gone on. |
| Backup and restore | Both histories of a lost survivor restore exactly. |
| Retention | It follows the cursors. |
| A full disk | A full holder is replaced. A learner without space now gains from the trims. |
| Access lists, a wrong clock | Neither enters the decision. The pace uses the monotonic clock. |
| The rolling upgrade | No format changes. A holder of 0.6.0 retains such a tail too, and a node of 0.6.0 sweeps without the pace. Not tested. |
