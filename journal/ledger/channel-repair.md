# Conservation through forced recoveries

## Problem

Credits flow during a rack cut, on copies in one rack. If that rack is lost before the other has caught up, the remaining logs end at different times:
some have credits without debits, others debits without credits. One such loss made 64 of the 132 channels of 12 groups disagree. The repair was manual and per channel,
a mistake applied a credit twice, and nothing noticed an idle channel.

## In a cut, the disagreement cannot be prevented

Let a debit in group S and its credit in group D both commit during a cut, and let S and D have their other replicas on different nodes. If D's node returns and S's does not,
either D's replica takes the credit, or it waits. If it takes it, the loss of the first rack leaves a credit without a debit. If it waits, one node that is down keeps every group
that has ever had a credit from its groups on one copy, which is soon all groups. So a design either stops credits in a cut (`tail_disk_percent = 0`), or lets one node block all pairing,
or corrects afterwards. Outside a cut, [a holder in the other rack](holder-in-the-other-rack.md) prevents it.

## Options

| Option | Assessment |
|---|---|
| Recover all groups to one logical time | Conserves money without corrections. But it discards writes with two copies in groups that lost nothing, back to the last entry of the node that was down. That breaks the main promise. |
| Each credit carries its debit, and the recovery logs that again | A debit alone is not sound. The lost entry also had records, conditions, local credits and the idempotency key, and lost entries without a remote credit may have funded the payer or opened the hold. Without the key, the client's repeat pays twice. |
| Each credit carries its whole request, and the recovery repeats it | Up to 8 further copies of each transfer, of up to 2 MiB, on the path that already misses its target. The repeat can still be declined, and then needs a reversal. A client that got `GENERATION_MISMATCH` may already have paid under another key. |
| Running totals in the rows of channels | They would survive trims. But they need the two cold lookups per credit that [the channels](transfer-channels.md) avoid, and name no account. |
| **The source's log decides, and the destination reverses and replays** | Chosen. A transfer is lost as a whole, like any write in a forced recovery, and its repeat applies once. The plan names each one, so the only sound restoration of a debit is open to the operator. |

The price is that a payee who has spent a reversed credit is overdrawn. Every option without a global rollback has that case.

## Decisions

- **Positions have the term instead of a checksum.** Equal positions then prove equal prefixes, and a client can compare a row with a record.
- **Only the destination changes, by compare-and-swap on its `received` record.** The first design changed both ends, and needed idempotency keys, which expire.
- **The recovered group logs the time of its loss.** A search for the last common credit alone reads the whole log of a channel's first use, and proves nothing in a trimmed log.
  The metadata was the first choice for that time, but `recover` has no access to the store. A `settled` record has its first sequence, because a credit can be pending long before the loss.
- **Unchecked groups alert, and nodes do not probe.** Probes need 16 million paced deliveries and a durable cursor in each leader, to report what the command finds anyway.
- **A new test found that a trim just before the loss made a repair incomplete.** The state now has the logical time of the last trim.

## What stays

- If a trim or corruption has removed the only record of a credit, no procedure can name its account. The command says so, and changes nothing without `--accept-incomplete`.
- Between the recovery of the first group and the repair, a trial balance can be wrong. `recover`, `cluster status`, `scan --all` and an alert say so.
- A group that was recovered before format version 5 counts as unchecked until the first repair.
