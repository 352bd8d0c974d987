# A concurrent repair reported false reversals

Found by a model tester of the ledger. With two repairs under load, one printed valid payments as reversed. No money moved.

It read the debits before the other repair had resumed the channel, and the outcomes after that. A plan now reads each `received` row again, and starts again if that has changed.

Cost: one `Get` for each channel that disagrees.

Test: `plan_that_overlaps_another_repair_reverses_no_later_credit`.
