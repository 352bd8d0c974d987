# A holder in the other rack

## Problem

Beside one dead node, which can last for hours, a credit had both racks while its debit had one. The loss of that rack then took back credits that their payees had spent.

## Options

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| Deliver on a tail only to groups that are on one copy too | One dead node stops the credits of its groups. |
| Keep such a credit unspendable until the debit has both racks | The same for the payee, and every balance needs a second amount. |
| A holder in each rack | Survives a later cut without a backfill, but changes the register and every rule of tails. |
| The other rack for all groups | Groups without credits would pay the backfill after a cut, and no other group relies on their writes. |
| **The other rack for groups with transfers, and else the own** | Chosen. The rules of tails do not depend on the holder's rack, so the consensus code and its model check are unchanged. |

## Decisions

- **The fence takes the other rack at once.** A move after each failover would double the register calls. A node with an overdue ping is skipped, because the detection of a cut pings all of them.
- **A tail moves only while the peer has failed, and only to a node that has been healthy for 1 s.** Otherwise the end of each cut would move all tails just before their peers catch up.
- **Credits wait for a move.** At first they did so for at most 3 s, because a prefill can take minutes. That [reversed credits](credits-wait-for-both-racks.md).
- **A node connects to the other rack's candidates only once it has transfers.** Further links change the detection of cuts in small clusters. The price is a wait of the first credits, if a group is on one copy then.

## What stays

In a cut no design can give a debit both racks ([why](channel-repair.md#in-a-cut-the-disagreement-cannot-be-prevented)). A leader [keeps the entries for a backfill](../bugs/tails/short-cut-beside-dead-node-stops-credits.md) only while it has space.
Afterwards, a rack cut or a failure of the holder makes that group's credits wait for a new peer.
