# A rebalance by size

## Problem

A rebalance evened out only the number of replicas, and moved the lowest group numbers first. A node kept all four large, busy groups after `rebalance` and after `add-node`.

## Choice

The numbers stay even, because a failover and the leaders' assignment depend on them. Sizes choose which groups move, and then a node that is 20% above the average exchanges one group at a time with the smallest node.

| Which group a node gives | Result |
|---|---|
| The one that brings it closest to the destination | The first nodes gave only large groups. A test needed 72 moves instead of 38. |
| An equal share of its own excess | The new node got 70 GiB instead of 96. Among 300 nodes each excess is near 0, so it would get the empty groups again. |
| **The larger of that, and an equal share of what the destinations lack** | 42 moves, and 80 to 110 GiB. |

An exchange starts both moves or neither, and must reduce the difference by a tenth of the average. So the sum of the squares falls, and the plans end.

The reports have no write rate for a group. Under retention by age, its size follows that rate. A group that has only just become busy is not recognized.

## Where features meet

An exchange is two ordinary moves of paired groups, which the operator's command starts, within the same limits of space and machines. So failovers, tails, recoveries, backups, retention,
full disks, access lists, clocks and the upgrade meet it as they meet any move. Only the planner's unit tests cover the choice.
