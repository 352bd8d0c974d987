# The loss of a rack with both replicas of a group created money

Found by a model tester of the ledger. After an evacuation the other rack returned, and one group had moved back when the first rack was lost. The trial balance was 101.

There were two causes. A pair within one rack counted as paired, so its partners set no `credits-repair`. And the returning node deleted its outdated replica at once, although the group had
no other copy in that rack, so the group restarted empty.

Fix: while any group is placed in both racks, a pair within one rack counts like a tail, for deliveries, acknowledgements and probes. A node keeps an outdated replica until its rack has a current one.

Cost: retention stops in the partners of such groups until all have moved back. A node that drains, or whose replicas take half of its space, still deletes the outdated replica, because the moves may need the space.
While all groups are in one rack there is no cursor, since that would stop all retention for the life of the evacuation. If the trims of that time matter, the repair is incomplete, and its alert stays on.

Test: `loss_of_the_rack_of_a_colocated_group_conserves_money_after_a_trim_of_its_partner`. Script: `pair_in_one_rack_lacks_repair_cursor.py`.
