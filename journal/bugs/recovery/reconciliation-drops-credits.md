# The repair of a stopped channel lost credits

`Reconcile` dropped each pending credit that had the generation of the received one and a lower sequence. The documented steps also subtracted those credits,
so 19 to 32 of 48 accounts were wrong in 6 of 6 runs.

The first fix settled such credits before the stop. It failed in 1 of 7 runs, and in 3 of 5 with `fence_timeout = 400ms`, because the inference is false:
a forced recovery also commits the last debits of an outdated leader, which no destination has seen.

The second fix delivered every pending credit, and left a subtraction to the operator. Without it, a credit was applied twice.
[The repair](../../ledger/channel-repair.md) now compares both logs. `recovery/transfers_under_faults.py` covers it. No release had the bug.
