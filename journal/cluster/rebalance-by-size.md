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

## Load

Size follows the rate only after a whole retention period. So the command first measures each group's records per second, from the end offsets in the reports.

| Question | Options | Choice |
|---|---|---|
| The source | A rate in each report needs state in the shard, and changes between plans, so that they need not end. | The command measures once, for `--load-window`, and takes the lower of two halves. It works with nodes of 0.6.0. |
| Two measures | Their sum lets a node's low load excuse a full disk. Two independent passes undo each other. | An exchange must shorten the Euclidean distance of its nodes, in units of a tenth of each average, and at least 1,000 records/s and 32 MiB. |

Reads are not counted, and the leaders are still assigned by number. `rebalance_separates_two_busy_groups_of_equal_size` runs on real processes.

## Where features meet

An exchange is two ordinary moves of paired groups, which the operator's command starts, within the same limits of space and machines. So failovers, tails, recoveries, backups, retention,
full disks, access lists, clocks and the upgrade meet it as they meet any move. A group without a leader during the measurement counts as idle.
