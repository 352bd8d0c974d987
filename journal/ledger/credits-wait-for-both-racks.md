# Credits wait for both racks

## Problem

A credit relied on any tail. So it could commit on both racks while its debit had one: in a partial cut, in a catch-up, beside a full or slow holder, and 3 s into a move of the tail.
The loss of that rack reversed it. A model tester showed the first case, and three tests of the simulator show the others.

The constraint: wherever a holder exists, credits flow through a rack cut and beside one dead node.

## Options

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| The credit carries its debit | Unsound without the source's earlier entries, which may have funded the payer ([why](channel-repair.md#options)). With them it is a tail. |
| The holder relays the tail to the other rack | Helps only in a partial cut, and needs a second holder in the register. |
| Only a paired destination waits | The catch-up of a solo destination copies the credit moments later. |
| Credits keep flowing during a catch-up | No payment is refused, but each further credit can be reversed. |
| **A credit relies on a tail in the survivor's rack only while both ends are in that rack, and neither has a usable node in the other (X21)** | Chosen. |

## Decisions

- **Both ends decide.** The source cannot tell a partial cut from a complete one. So its delivery has a flag, and a destination that reaches the other rack rejects it.
- **The destination also compares the racks.** The first version did not. In the simulator, a late delivery reached a leader in the other rack just after the source's rack had failed, and was reversed.
- **The destination asks only its present peers.** The first version connected it to its holder candidates first. With a rack down, a cluster's first credit then took over 3 s, and five scripts failed.
- **A full node counts as unusable.** It stores no credit either.
- **The former holder in the other rack keeps its tail** until the tail has moved back or the peer has caught up. It was deleted at the end of a cut, a second before that move, so a credit that had relied on both racks could be reversed.
- **A slow holder in the other rack is excluded for only 2 s,** and the tail also moves if a connected peer does not catch up. Credits now wait for both.

The rules of consensus are unchanged, and a holder only deletes later. The model has no ledger, so only the simulator checks this.

## What remains

The loss of a rack takes back a credit only if:

1. It was applied while neither end had a usable node in the other rack, and the loss precedes the copy of its debit to that rack.
2. Or it was applied while the other rack was down and evacuated, and the loss precedes the return of its source to that rack.

**Under the constraint, no fix keeps the credit in the first case.** Let a credit be applied in a complete cut. No message has crossed, so the other rack and the witness, which has no log, lack the transfer.
They still lack it in the instant after the heal, and a backlog takes time to cross. If the first rack is lost before the debit has crossed, no disk has it.
Without the debit, the credit can stay only if money is created.

That does not prove that the overdraft of its payee is unavoidable. An order of the catch-up would prevent it, and was rejected for its cost without being built. If the destination waits for all its sources, the credit is lost with its rack instead of reversed. The payee is then not overdrawn, because
the destination has also lost all its later writes, and the wait has kept those on one copy. One source whose debits fit on no disk of the other rack would keep all its payees' groups there.
To discard those writes after the loss would delete records that cannot be replaced. `tail_disk_percent = 0` gives up the constraint instead. Release 0.7.0 [builds such an order](credits-after-their-debits.md).

The second case also covered the credits after the rack's return, until 0.7.0. A pair within one rack now counts like a tail there, once any group is placed in both racks
(`credit_of_a_colocated_group_waits_for_its_replica_in_the_returned_rack`, and `rack_loss_reverses_credit_of_pair_in_one_rack.py`, which fails on 0.6.0).

**That is expensive.** A group's credits wait until it has moved back, and all groups move in full: 80 TB take 18 hours at 10 Gbit/s, by calculation. Outboxes fill meanwhile. Two cheaper rules were rejected on paper:

| Option | Assessment |
|---|---|
| Credits flow between two groups that are both still in one rack | The payee's group moves first half of the time, so the reversal remains. |
| A tail in the returned rack | It does not continue the outdated replica there, so no recovery can use it. |

The remedy is a faster return: the outdated replica [now becomes the learner](../cluster/rebuild-from-many-to-many.md#the-return-of-an-evacuated-rack), and gets only what it has missed.

## Cost

- Format version 6: one more prefix of a delivery.
- After a rack cut, the credits of a group wait until it has caught up. Its debits go on, until its outbox is [full](../../docs/internals/transfers.md#limits). After a long cut at a high rate, transfers can so get `OUTBOX_FULL`.
  The catch-up after a cut of 10 s at 150,000 payments/s took 3.6 s before this change. No new measurement was made.
- Beside a dead node, credits wait while the tail moves, and while no node of the other rack has the budget for it. In a partial cut, those of the isolated node wait for the heal.
