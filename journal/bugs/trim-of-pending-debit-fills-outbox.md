# A trim past a pending debit filled the outbox

Found by a model tester of the ledger, as a regression of the [records for a repair](../ledger/records-for-a-repair.md). Beside a dead node, a credit whose debit was trimmed stayed pending, and with it all later ones of its channel.

Cause: the outbox keeps it for a repair until the destination is paired, and a channel settles only in order.

The bug is open, also in a rack cut. To settle the credit if the tail is in the other rack [can lose its money](tail-leaves-other-rack-without-repair-cursor.md), and was reverted.
A copy of the debit needs a new kind of record, since an offset is its sequence.

Expected failures: `trimmed_debit_delays_no_later_credit_beside_a_dead_node`, `trimmed_debit_delays_no_later_credit_in_a_rack_cut`.
