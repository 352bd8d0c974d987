# Restored holds that are past their original deadlines

## Problem

After a restore, an application repeats its acknowledged payments in their order. The lost cluster may have captured a restored hold, or expired it and applied a payment
with its amount. The backup does not say which, and no single deadline serves both.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep the original deadlines | Loses every repeated capture once the outage exceeds the timeout. |
| Keep the remaining times | Loses the payment. |
| Refuse the payment as retryable until the hold expires | The repeats then run at their original pace, so a later capture has no slack. A new payment can wait for as long as the outage took. |
| Expire all overdue holds of the payer | Loses a capture that is still to be repeated. |
| **Expire the payer's earliest overdue holds until the payment fits** | At the original payment, the expired holds were exactly the open ones up to some deadline. The payment fitted, so the shortest sufficient prefix is among them, and none of them was captured later. |

An earlier design had rejected any early expiry as unsound. It had overlooked the order of the deadlines.

## The index

The key index is hashed, so it cannot list the holds of a payer. A row for each payer would limit a pooled account to about 200 holds, and nothing would delete it.
The group's state has the index instead. The records that log each hold again after a step fill it, so it needs no command, and a successor has it.
The expiry is an entry of the timers, and the request gets `OVERLOADED` meanwhile. So the decision of an append has no further lookups.

A model tester found two mistakes by reading: a failover within `Open` repeats the mark, which emptied the index, and each retry expired only 32 holds.

## Limits

- The index keeps the 16,384 to 32,767 earliest overdue holds of a group. That matters only if more have expired between the snapshot and the loss.
  Refusing all declines while further ones are open could last for days.
  An index without the limit was built and reverted. It passed `payment_can_spend_more_overdue_holds_than_the_index_keeps`, which is now expected to fail. But a million holds with IDs of 36 bytes
  took 63 MB of state, of which a restore accepts 48 MiB, so no base of that group could be restored. Each decline also searched it for 187 ms, in a test build on a busy machine.
- Unless a repeat names its original deadline, which no request can, no fix is possible for a hold that was itself created after the snapshot, and is repeated. Take holds of 10 s and of 5 s, and then a payment that needs one of them.
  If the second was created 8 s after the first, the first has expired and the second can be captured later. If it was created at once, the reverse holds.
  The cluster gets the same three calls in both cases. So the procedure omits such a hold: it is no payment.
