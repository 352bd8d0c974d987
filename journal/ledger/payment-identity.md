# The identity of a payment

A merchant saw `credit 25 from group 52`. A consumer got five records for each transfer, no idempotency key, and no decline.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a credit name its payment? | It carries the payer, the idempotency key and the debit's time. | A lookup at the source by sequence: a call for each line of a statement, which fails after a trim |
| Do index rows have them? | No, so `Get` omits them. | They would triple the row of every account. |
| Where is the event stored? | Nowhere. A read derives it from the entry, which has the key, the debit, the holds and the credits. | A further record for each transfer |
| How does a decline reach the feed? | As an append of one system record, whose result is the refusal. It takes an offset. | Events between offsets: a cursor could not name a position between two declines. |

A credit that a rejected credit funds has no payer. With the hold's key, the refund of a rejected refund went to the first payee. The first payer would lack its group, which comes from the hold's ID.

A decline of a plain append stays a refusal without an offset.

## Where features meet

| With | Result |
|---|---|
| A failover | The event is part of the entry, so there is one for each key. A repeat logs at most a renewal. |
| One copy with a tail | A consumer with `two_copies` gets a decline only once that has two copies. A lookup of an outcome is a read, and says nothing about copies. |
| A move or rebuild | Nothing is outside the log and the outbox. |
| A forced recovery and its repair | Replays and reversals keep the debit, and the plan prints it. |
| Backup and restore | The files have the columns `payer` and `reference`. A restore keeps an expired key as a reference that answers no repeat. |
| Retention | A trim drops events with their records. A trimmed decline keeps its result until the key expires. |
| A full disk | A decline needs space, as its refusal did. |
| Access lists | Unreadable payers and payees are omitted. The reference is visible to the payee's readers. An outcome needs `id`. |
| A wrong clock | The debit's time is that of its record, and can be after that of its credit. |
| The rolling upgrade | Only a source at version 7 adds a debit. A destination that does not know that version yet drops it. |
