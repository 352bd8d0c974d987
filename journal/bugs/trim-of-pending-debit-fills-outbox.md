# A trim past a pending debit filled the outbox

Found by a model tester of the ledger, as a regression of the [records for a repair](../ledger/records-for-a-repair.md). Beside a dead node, a credit whose debit was trimmed stayed pending, and with it all later ones of its channel.

Cause: the outbox kept it for a repair, although the destination's tail was in the other rack.

Fix: only a tail in its survivor's rack counts as [a reason to keep records](repair-cursor-blocks-catch-up.md).

In a rack cut the channel still waits until the heal (`trimmed_debit_delays_no_later_credit_in_a_rack_cut`). To settle the credit would lose its money with that rack. A copy of the debit needs a new kind of record, since an offset is its sequence.

Test: `credit_whose_debit_is_trimmed_stays_pending_while_its_outcome_relies_on_a_tail`.
