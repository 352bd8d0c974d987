# A trim past a pending debit filled the outbox

Found by a model tester of the ledger, as a regression of the [records for a repair](../../ledger/records-for-a-repair.md). Beside a dead node or in a rack cut, a credit whose debit was trimmed stayed pending,
and with it all later ones of its channel.

Cause: the outbox kept it for a repair until the destination was paired, and a channel settles only in order. To settle it without a record [lost money](tail-leaves-other-rack-without-repair-cursor.md), and was reverted.

Fix: the settlement first logs a [copy of the debit](../../ledger/copies-of-debits.md), which the cursor keeps. Only while the source's disk is full does the credit stay pending.

Tests: `trimmed_debit_delays_no_later_credit_beside_a_dead_node`, `trimmed_debit_delays_no_later_credit_in_a_rack_cut`, and
`settled_credits_whose_debits_are_trimmed_are_replayed_after_the_loss_of_their_tail`, which replaces the test that required such a credit to stay pending. Script: `trim_of_pending_debit_fills_outbox.py`.
