# A trim took the records that a repair needed

Found by a model tester that reproduced the known bugs. The payee's group was trimmed while the debit of a credit had only a tail as its second copy. After the loss of that rack, no repair could find the credit.

Neither end knew that the other relied on a tail. Deliveries and acknowledgements now say so, and a holding cursor keeps the records ([design](../../ledger/records-for-a-repair.md)).

Cost: format version 6. While a group is on one copy, retention in the groups that it exchanges credits with stops at the start of the outage. Its credits take one more lookup at the destination.

Test: `trims_keep_the_records_that_a_repair_needs_until_it_has_ended`.
