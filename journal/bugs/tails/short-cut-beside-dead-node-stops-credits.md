# Beside a dead node, a short rack cut stopped the credits of trimmed groups

Found by a model tester of tails, as a regression of the [holder in the other rack](../../ledger/holder-in-the-other-rack.md). The cut replaced that holder, and the backfill of the next one needed compacted entries.

Fix: while a tail is in the other rack, its leader delays compaction. Trims still take effect. A return to the former holder would have changed the protocol, and not helped during the cut.

Cost: the leader's disk grows like the tail. The delay ends when only `tail_disk_percent` of that disk is free, and the old behavior then returns. A [later fix](../transfers/compaction-takes-entries-of-next-holder.md) has extended the delay.

Test: `credits_of_a_trimmed_group_flow_through_a_rack_cut_beside_a_dead_node`.
