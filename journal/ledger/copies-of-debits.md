# Copies of debits

## Problem

The cursor `credits-repair` starts at the first credit whose outcome relies on a tail. That left two gaps at the source. A debit can be trimmed while it is pending, and a repair
cannot tell whether the records below the cursor had further debits of a channel.

## Options

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| No trim passes a pending debit | One unavailable group stops the retention of all its payers, and 0.5.0 promises that trims ignore the outbox. |
| The outbox keeps the trimmed credit, and the channel continues | A third state of a credit, which a new leader, `ListCredits` and snapshots must know. It does not close the second gap. |
| The acknowledgement names the destination's previous position | The answer to a repeated delivery cannot. |
| Every `settled` record names the previous one | A cold lookup for nearly every credit, also in a healthy cluster. |
| **Before a settlement that relies on a tail, copy each debit whose predecessor is below the cursor** | Chosen. Since the cursor [advances](advancing-repair-cursor.md), it copies every debit. Each copy names that predecessor, so the copies form a chain from the kept log back to the last credit with two replicas. |

## Decisions

- **A chain instead of a count.** A change of leader can end the copies early, and a trim after a deleted cursor can take the first ones. The repair follows the chain only as far as it has no gap.
- **The lookup follows the acknowledgement.** A reply does not wait for it, only the settlement of that channel does.
- **The copy is a tombstone with a value,** like a closed hold. It outlives no trim, and no scan returns it.

## Cost

Format version 6. While a destination relies on a tail, each of its channels takes one lookup per settlement, and one further record per outage. From version 7, the acknowledgement
of new credits [saves that lookup](../node/transfers-through-a-cut.md#changes), and only a repeat needs it.
