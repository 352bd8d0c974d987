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

## What stays

- One group on one copy delays the release in all groups that have the cursor, also in those that exchange no credit with it. During a catch-up in steps, the cursors [advance](advancing-repair-cursor.md).
- The holder of the tail does not count as a replica, wherever it is ([why](../bugs/transfers/tail-leaves-other-rack-without-repair-cursor.md)). So the cursor also exists beside one dead node, until that returns or is replaced.
- The cursor alone neither keeps a debit that was trimmed while it was pending, nor proves that none is missing. [Copies of debits](copies-of-debits.md) do.
- A group that loses both replicas needs the whole history of its partners. The cursor keeps only what they still have at the recovery.
