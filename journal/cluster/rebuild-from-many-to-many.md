# Rebuilds from many nodes to many, and the return of a rack

## Problem

A wiped node received all its 13 groups itself. One pair of nodes copied 134 MB/s, so 267 GB meant 35 minutes on one copy. The target is 10 minutes, or 445 MB/s.

The controller's rebuild of a dead node already used many destinations, because each move goes to the emptiest node, and nodes differ by one replica. That failed whenever one node was far emptier than the others:
after a wipe, in `replace-node`, and in any rebuild that follows one of those.

## Options

| Option | Assessment |
|---|---|
| A faster receiver | It needs 445 MB/s of decoding, indexing and writing on one disk, beside the WAL of the groups that have paired. |
| More sources | A group has one survivor. Four peers need 111 MB/s each, and more peers per node cost connections and batching at all times. |
| **Each large group gets a destination of its own** | Chosen. A destination needs 34 MB/s, which is the guaranteed rate of a transfer. |

The planner has no state, so the rule is one pass over the placement (`planner/rebuilds.rs`). A copy is redirected if another node would have received all of it, and 256 MiB more, before its present destination is done.
So a group that is alone on its destination never moves again, and small clusters behave as before. A replica that only has to catch up is never given up.

The cost is a second copy of the data: the wiped node is then nearly empty. `replace-node` refills the new node once all groups are paired. After a wipe that is left to `cluster rebalance`, as after the return of a dead node.
The controller does not do it, because it cannot tell such a node from one that an operator keeps empty.

In one run of 28 processes with 2 GB on the wiped node, the controller moved 11 of the 13 groups elsewhere, without a violation. They shared one overloaded disk, so the run has no usable time.

One run of `workloads/machines-rebuild.toml` on 28 separate machines copied the 5.63 GB of a dead node from four sources to 13 destinations in 14 s. That is 400 MB/s, or 11 minutes for 267 GB, against a target of 10.
It includes the start, in which the disks' spare rates take about 1.5 s to rise, and the end, in which the last groups copy alone. Half of the writes had two copies after 6 s. No call failed.
The p99 of a second was 5 to 7 ms on one copy before the rebuild, 14 to 26 ms in its first 9 s, and 6 to 11 afterwards, so the target of twice the healthy one is missed too. A second has only 500 writes. Whether the sources' disks or their
tunnelled network caused that was not measured. A download has one chunk in flight, and more would be the next step for the last groups.

The samples of that run point away from the sources' disks. Their mean flush rose from 0.4 to 0.9 ms, and slow commits of 16 to 35 ms had a last flush of at most 1.4. Each source spent half a core in the kernel.
Two sources were done after 5 s, one after 9.5, and the one with four groups after 13.5. Its steady rate was about 144 MB/s, which would be 9.5 minutes for its 82 GB. Only a longer run can confirm that.

## The return of an evacuated rack

A returned node keeps its outdated replicas, and a leader uses one as its learner if the placement names that node. But the planner chose the emptiest node, so nearly every group was copied in full: 80 TB, or 18 hours at 10 Gbit/s,
during which its credits waited. It now chooses the node with the outdated replica. An outage of four hours leaves about 750 GB, or 10 minutes, by calculation.

Credits still wait for that (`credits_do_not_wait_for_the_move_to_a_returned_rack` is expected to fail). A tail in the returned rack would end the wait at once. But a pair has no tail, so each group would have to give up
its second replica for one, and a recovery could not use that tail until it continues the outdated replica, which takes the same bytes. Paying the debits anyway would weaken X21.

## A cut during a rebuild

If the other rack wins a cut, a rebuilding group stays with its survivor, and its credits wait for the heal. No message crosses, so only another winner can help. That was not built:

| Option | Assessment |
|---|---|
| Solo leaders rank above clients | If the clients reach only the other rack, all groups are then unavailable, for the sake of 13. |
| All nodes learn which rack has solo leaders | Today only the peers of those do, so in a large cluster the leaders' rack wins anyway. A flag would need about 75 hops. With leaders in one rack, it would also make every such cut elect 4,000 leaders. |

`credits_of_a_rebuild_continue_in_a_cut_of_large_racks` is expected to fail. A shorter rebuild makes the case rarer.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A group without a leader is not redirected. |
| One copy with a tail | Unchanged: the group is in a rebuild until any learner has paired. |
| A move or rebuild | The limits on moves apply. A planned move of a paired group is never redirected, and `move-group` redirects nothing. |
| A forced recovery and its repair | The recovered groups have one copy, and are spread too. An outdated replica of an earlier generation is not preferred. |
| Backup and restore | Neither uses the placement. |
| Retention | An outdated replica that a trim has passed gets a whole snapshot. |
| A full disk | A destination needs space, as in any move. Without one the copy stays where it is. |
| Access lists | The controller edits the placement as before. |
| A wrong clock | No time enters the decision. |
| The rolling upgrade | No format changes. A controller of 0.6.0 completes the moves, and starts none of them. |
