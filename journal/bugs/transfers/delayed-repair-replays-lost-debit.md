# A delayed repair replayed a lost debit

A correction was conditional only on its destination. A repair could plan a replay and then pause, while the source lost that debit in a second forced recovery.
The second repair found both ends equal, changed no `received` record, and marked both groups as checked. The first one then applied a credit without a debit, and no alert showed it.

A correction now names the generation of its source, and the destination compares that with its metadata. A repair plans only once every leader knows all generations,
so the old correction is either refused, or visible to the new plan.

Test: `delayed_repair_replays_no_debit_that_a_second_recovery_has_lost`.
