# A tail left the other rack, and its credits had no repair cursor

Found by a model tester, as a regression of an unreleased fix. Beside a dead node, a trim, a rack cut and the loss of one rack left a trial balance of 1000, or of -1000.

Cause: a credit set no cursor `credits-repair` while its tail was in the other rack. But a cut moves the tail into the survivor's rack, and the former holder then deletes its copy (T8).
The earlier entries then had one rack, and the partner group had trimmed the records that the repair needed.

Fix: every credit that relies on a tail sets the cursor again. The alternative, that a holder in the other rack keeps its tail until the group is paired, changes the protocol and was not tried.

Cost: beside a dead node, the cursor stops trims and retention. That reopened two bugs: [a blocked catch-up](repair-cursor-blocks-catch-up.md) and [a full outbox](trim-of-pending-debit-fills-outbox.md).

Test: `tail_in_the_other_rack_sets_the_repair_cursor_of_the_partner`. Script: `tail_leaves_other_rack_without_repair_cursor.py`.
