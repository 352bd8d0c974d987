# Credits cross the rack link after their debits

## Problem

In a rack cut, credits flow on copies in the winning rack ([why](credits-wait-for-both-racks.md)). After the heal, each group caught up by itself.
If that rack was lost meanwhile, the other had credits, and the payments that had spent them, without their debits. The repair reversed those credits.

`transfers/rack_cut_then_rack_loss.py` limits the rack link so that the catch-up takes about 10 s. Before this change, one run each:

| Loss after | 0.1 s | 2.5 s | 5 s | 7.5 s |
|---|---|---|---|---|
| Overdrawn accounts, of 160 | 0 | 17 | 26 | 41 |

The user accepts the loss of writes with one copy, but no overdraft.

## No order of the groups is enough

The groups have paid each other, so each log has credits whose debits are in the other. A log crosses as a prefix.

| Option | Assessment |
|---|---|
| Sources first | The dependencies have cycles. |
| All logs advance by logical time, each credit after its debit | Sound. But one round can cover only the delay of a credit, a few ms, and takes at least as long. The catch-up would last as long as the cut. |
| A destination pairs only after its sources | The forced recovery keeps an unpaired replica's log too, with its credits. |
| The recovery chooses a consistent cut | It cannot take back applied entries or an installed snapshot. With uncommitted entries it could, but those stay in memory, exclude bulk transfers, and change R12. |
| The backlog first goes to tails in the other rack, and the recovery cuts those | Each byte crosses the link twice. |
| **Followers hold what they receive, and apply it after a barrier** | Chosen. Consensus sees only delayed messages, so its rules and their model check are unchanged. |

Only the last was built.

## Design

- **Exposure.** A leader notes up to which index it has paid debits on copies in its rack alone, and whether it has logged such a credit. A group without either pairs as before.
- **Holding.** A follower in the other rack keeps the appends of a group with exposed credits in memory, and a snapshot staged on disk. The leader stops at its last exposed debit.
  Memory suffices, because the fault is the loss of the other rack.
- **The barrier has two phases.** A first draft compared logical times. That needs a promise about the next timestamp of an idle group, which a clock that steps back breaks.
  One phase alone is unsound on a flapping link: a source that has reported can be cut off again, and pay a destination that reports later.
- **The release must be atomic under the loss of the senders.** Each node passes it on to all its peers, and the links to the holders connect a rack. So if one follower applies, all do.
  The witness could have stored the decision, but then a catch-up would need the witness.
- **The coordinator** is the first node of the rack, reached like the destination of a credit. Gossip would need none, but placements are local, so it would take about 75 hops at 600 nodes.
  A sweep by every node, as for X20, would be 1.2 million probes.
- **A tail does not move to the other rack** while its group has exposed credits, because a forced recovery appends it. And a destination logs such a credit only once its epoch needs no node
  of the other rack, which would otherwise get it when the link returns.

## A stuck group

A group whose follower stays down cannot copy its debits, and its tail waits for the barrier. So the coordinator gives up after 5 s in which no node has a connected follower that still lacks debits, or after 60 s without progress, logs a warning,
and counts `credit_barrier_timeouts`. Only the debits of the stuck groups are then missing, until their tails have moved. A node that advances slowly is waited for until 60 s after half of the others were ready,
or twice their time. The timer does not run while the racks are cut again.

A peer that had failed before the cut is waited for only 1 s. With 5 s, each restart of the only holder in the other rack stopped that group's credits for that long.

A group in a rebuild, or with both replicas in one rack, is not waited for. The loss of its rack takes its whole history.

## Cost

All groups of a cut pair together, and their credits wait for that. These are single runs of the simulated benchmark, in which only the load with transfers has a barrier. The loads differ in their bytes too.

| Paired after (ms) | Payments | Transfers |
|---|---|---|
| 40 nodes, 10,000/s, a cut of 6 s | 264 | 312 |
| 600 nodes, 10,000/s, cuts of 12 and 6 s | 294 | 428 |
| 2,000 nodes, 5,000/s, a cut of 1.5 s | | 934 |

On 600 saturated machines with 150,000 transfers/s, and the first version of the pacer, no group paired for 11 s, and the last after 45 s, against 13 s in 0.6.0. Credits then had a p99 of 27.7 s, against 1.7 s.
The barrier makes every group wait for the slowest machine. That run was not repeated with the final pacer.

One shortened run of `transfers-node-shape`, with a development build on a busy machine, paired after 526 ms. Its credits had a p99 of 381 ms in the catch-up and of 52 ms when healthy. The target is 200, and 0.6.0 had 753 in another run.
The first version passed 9 of 9 losses of the reproduction.

With the third pacer, on a quiet machine, three shortened runs had a credit p99 of 260 to 286 ms in the catch-up. The last link returned after 60 ms, all debits were held after 140, and all groups were paired after 280 to 310.
The last step writes 62 MB to the WALs of 20 followers on one disk, and the commits of that time had a p99 of 37 to 54 ms. A pacer that starts at 2 MB/s gave 226 and 249 ms, and would overload a narrow link.

On 600 separate machines, the barrier passed after 0.95 s, 90% of the nodes were paired after 1.3 s, and the last after 4.7 s. Credits had a p99 of 1.1 s. [The last nodes](../protocol/catch-up-pacing.md#the-last-groups-at-600-nodes) waited for a rejoin delay.

## What failed

| First version | Found by | Fix |
|---|---|---|
| A survivor that had restarted took a holder in the other rack, because that is chosen before the election gives it the exposure. | The simulator's check | A candidate counts as exposed too. |
| Held entries could take 1/16 of the memory budget. Their release overfilled a small disk, which then never caught up. | An existing test of catch-up in steps | They are limited like entries in flight. |
| A full follower held its steps for ever, because credits stay exposed while its rack is full. | The same | It holds nothing after one barrier. |
| Progress was counted in entries, and one chunk took longer than the timeout. **4 of 160 accounts were overdrawn** in one of five runs on real processes. The cause is inferred, since that run kept no logs. | The reproduction, on a busy machine | A chunk in transit counts. |
| That was not enough. Later runs had 10 and 4 overdrafts: the pacer had overloaded the link, all peers were suspected, and so no stream ran. | The same, with logs | A connected peer counts, and [the pacer](../protocol/catch-up-pacing.md#starved-machines) probes it. |
| On a small disk, downloads run one at a time, and a held snapshot kept its turn. The barrier waited 60 s for the next. | About one random seed in 500 | A staged snapshot ends its turn. |
| A new leader without the witness could not commit the debits that its snapshot needed, and counted as copying for 60 s. | The same | It counts as stuck. |
| A late duplicate of a status looked like progress. | The test of a stuck group | A status repeats the number of its question, and only the first answer to it counts. |

## The model check

`credit_order/model.rs` runs the real coordinator, participants and held inputs on two leaders and two followers. After each step it drops the leaders' rack, lets the followers finish, and requires the debit of each applied credit.
It found three gaps, which thousands of simulated seeds had missed. Each needs the loss of the rack within milliseconds of a release.

| Gap | Fix |
|---|---|
| The release is lost with a connection. The leader then sends its credits unheld, and nobody tells the follower that holds their debits. | A node repeats its releases on each new connection. |
| After a flap, the mark of a second round replaced the entries of the first, whose release was still on its way. | Entries stay as long as their mark. |
| A leader forgot its debits at the release. A second round, started by a late request, then passed before the first release had reached that leader's follower. This needs no flap. | Marked debits count as missing until they are applied. |

| Budgets beside the first cut | Rounds | States |
|---|---|---|
| 2 debits | 2 | 133,598 |
| 2 debits, a flap, with liveness from each state | 1 | 215,660 |
| 2 debits, a flap | 2 | 4,224,244 |
| 2 debits, a poll, a duplicate | 1 | 911,694 |
| 3 debits, a flap | 1 | 1,764,713 |
| 2 debits, an abandoned round | 2 | 1,289,680 |

The search is a loop of 20 lines. `stateright` brings `serde_json`, whose `PartialEq` for integers broke the type inference of other tests in the crate.

## Large backlogs

A node with a busy group has 20 MB after 12 s, and held only 8 MiB of entries. Each further group then needed a snapshot of its whole memtable. A follower now reports its free space once that is below 1 GiB, and holds up to 1/16 of that
and 1/32 of the memory budget for each sender. Held entries pass at eight times the rate of others, since they cost no flush. They are applied 1,024 per iteration, the groups in turn. Before, the first append after the release applied
a group's whole backlog in one iteration. These changes were not timed separately.

## What remains

- The loss of the rack after a barrier that has given up can reverse the credits of the stuck groups. So can the loss of a survivor's disk before it, and a takeover from a tail. Each needs a second fault.
  A tail in the other rack that is held like a follower's log would close the first case.
- A follower that restarts between the release and its flush loses what it held. That matters only if the other rack is lost in the same moment.
- A link that flaps between a node's confirmation and the release makes its leader offer a new snapshot, which replaces the marked one. That too matters only if the rack is lost in the same moment. Entries have no such gap.

## Where features meet

| Feature | Effect | Test |
|---|---|---|
| A failover | A new leader whose log has solo epochs that the other rack lacks counts as exposed. Until its election, its node is not ready. A follower's own campaign is refused as before. | `survivor_that_has_restarted_in_the_cut_keeps_the_order` |
| One copy with a tail | The tail stays in the survivor's rack until the release. | `stuck_group_delays_the_others_for_a_bounded_time`, and the check of retained tails |
| A move or rebuild | A learner in the other rack holds too. Nobody waits for it. | Random seeds |
| A forced recovery and its repair | What is held and not released is lost, like what has not crossed. The repair then has nothing to reverse. | `loss_of_the_winning_rack_during_*` |
| Backup and restore | A backup reads up to the tail as before. A restore has no exposure. | Random seeds with a backup |
| Retention | A held snapshot keeps its transfer, and so delays compaction like any other. | Random seeds |
| A full disk | A follower without space is stuck. | Random seeds |
| Access lists | The barrier's messages are `deliver` calls, which only nodes may make. | Existing tests of that call |
| A wrong clock | Only monotonic timers take part, and only to give up. | Random seeds |
| The rolling upgrade | Nothing is held before format version 7. A cut that began before the finalization is not ordered. | `cut_without_credits_needs_no_barrier_and_format_6_has_none` |

The simulator checks after each step of a node that each credit in its logs and retained tails has its debit in that rack (`checker/ledger/rack_order.rs`).
