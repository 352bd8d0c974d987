# Placement, moves and the controller

## Placement

The goals conflict: even replica counts for any number of nodes and groups, few peers per node, and even leaders.

| Option | Result |
|---|---|
| Random or hashed pairs | Not built. At 13 replicas per node it gives about 13 peers, and counts that vary by a factor of two or more. |
| Node `i` pairs with nodes `i` to `i + 3` of the other rack | Not built. It is exact only for racks of equal size and a group count that they divide. |
| Contiguous ranges of groups per node, with four interleaved layers that are rotated in the second rack | Chosen. A rotation is a permutation, so counts differ by at most 1 for any shape. It gives 3 to 6 peers at 8, 60, 600 and 2,000 nodes. |

Leaders are an orientation of the graph whose edges are groups. Reversing the shortest path from a node with too many
leaders to one with too few brings every node to half of its replicas. The same code rebalances a running cluster.

## Who moves a replica

| Option | Why not, or why |
|---|---|
| The controller drives each step of R11 by RPC | It would need a durable record of every step, and fencing of a controller that is paused. |
| The controller edits only the placement, and leaders reconcile | Chosen. The metadata is the whole state, each edit is one CAS, and the planner is a pure function that the simulator runs too. |

Since concurrent editors are harmless, the controller needs no election or lease. It runs in four nodes, so a normal
deployment has one without another process. Running it in every node would make each node's cost grow with the cluster.
An idle round calls only `GetNodeInfo`, which does not involve the shard.

A move is derived from the pair that the leader reports, not from the previous placement. Replacing one side of the
placement is simpler, but if the staying node dies during a move, it names two nodes that both lack the data.

The planner moves a dead node's replica only where the group's leader is solo without it. So a controller that is merely
cut off from a node moves nothing.

## Initialization

Registers come before the metadata, because nodes start as soon as they find the metadata. An interrupted run must then
recognize its registers without any metadata. A marker key would be one more format, so the store identity is instead a
hash of the nodes' random storage IDs.

## Status at 600 nodes

The command asks all nodes in parallel, so dead nodes cost one timeout of 1.2 s. With 600 local processes and 4,000
groups, on a 32-core machine with a load average of 100 from other work, it took 1.28 to 1.48 s with 21 or 300 nodes
silent. In three of nine runs that overload made it report live nodes as unreachable, twice all of them. That was the
wrong guess: that a fixed timeout measures the nodes, when it also measured the command's own starvation. The wait now
extends while answers arrive. Nine more runs under the same load were all right: 0.72 to 1.09 s with every node up, and
1.26 to 1.40 s with silent nodes.
