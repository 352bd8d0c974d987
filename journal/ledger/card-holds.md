# Holds for cards

An incremental authorization and a tip got `HOLD_EXCEEDED`, and no call returned what an account holds.

- `top_up` debits the shortfall from the hold's account in the same entry, under that account's minimum. A capture already reads that balance, so it needs no lookup.
- `held` is part of the account's record, which every change of a hold already writes. A hold has one bit that says whether `held` counts it.
- A timeout without a queue of its own took one timer for each bit of its remainder, which made 12 to 14 offsets for a hold instead of 6.
  A remainder is now rounded up if that adds at most 512 ms. With the leader's check every 250 ms, the expiry stays within its second.
- `Credit.up_to`, which would pay what is available, is not built.

## Where features meet

| With | Result |
|---|---|
| A failover, one copy with a tail, a move or rebuild | A top-up is one entry, like any capture. |
| A forced recovery and its repair | `held` and its holds are lost together. A reversal keeps `held`. |
| Backup and restore | An overdue restored hold that blocks a top-up expires first, as for a payer. |
| Retention | Open holds and latest records outlive a trim. |
| A full disk | A top-up is refused like any transfer. |
| Access lists | It needs `transfer-out` on the hold's key, and cannot pass the account's minimum, or 0 without one. |
| A wrong clock | The deadline still decides a capture. Only the return of the amount is later. |
| The rolling upgrade | `top_up` needs version 7. Timers of any delay are valid at version 6. |
