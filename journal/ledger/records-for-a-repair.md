# Keeping the records that a repair needs

## Problem

A repair reads both logs of a channel back to the loss. A trim can precede the loss, in a group that is paired and knows nothing of the other end's outage.

## Options

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| Hold the trims of unchecked groups | Too late for a trim before the loss. |
| Settle a credit only once both ends are paired | The outbox survives trims, but it fills in a long cut and stops transfers. It keeps nothing at the destination. |
| One logical time for the cluster, up to which all groups are paired | Every trim would need a recent poll of all groups, also in a healthy cluster. |
| A minimum age | Proves nothing, and blocks trims long after the outage. |
| A list of the channels concerned in each group's state | Exact, but up to 16 million rows and queries after a cut. |
| **One holding cursor per group, which a sweep of the node releases** | Chosen. The state has no new part, and the status, the metrics, `HELD_BY_CURSOR` and `cursor delete` work as for any cursor. |

## The scope of a sweep

A sweep first probed every group. That is 2.4 million probes at 600 nodes, and a [bypass](../protocol/bypass-epochs.md#credits) would have made it permanent.
A node now keeps the set of the groups on whose tails its cursors have relied since its last sweep, in memory, and probes only those: 13 beside one slow node.

- **A leader that does not know the uses sweeps all groups:** one that has inherited the cursor, and each after a forced recovery. So nothing new is logged or sent.
- **A safe time needs all groups,** because only the group that is furthest behind takes a step. A partial sweep that meets one is discarded, and the next is full.
- **The burst is three sweeps of the current size.** With the old one, continuous small sweeps would have used up the burst that the end of a rack cut needs.

`channels/repair_cursors/model.rs` runs the real sweeps against two partners, and requires that the cursor passes no credit that a replica lacks.
CI has 86,499 and 247,311 states. Two credits, four ticks and an election have 3.2 million, which ran once. The first version failed it: an empty sweep that another leader
had started in the same pass let an inherited cursor take its sample, and advance at the next check.

## What stays

- One group on one copy delays the release in all groups of each node that has exchanged a credit with it. During a catch-up in steps, the cursors [advance](advancing-repair-cursor.md).
- The holder of the tail does not count as a replica, wherever it is ([why](../bugs/transfers/tail-leaves-other-rack-without-repair-cursor.md)). So the cursor also exists beside one dead node, until that returns or is replaced.
- The cursor alone neither keeps a debit that was trimmed while it was pending, nor proves that none is missing. [Copies of debits](copies-of-debits.md) do.
- A group that loses both replicas needs the whole history of its partners. The cursor keeps only what they still have at the recovery.
