# A trim of the recovered group before any fault made the repair incomplete

Found by a model tester of the [copies of debits](../../ledger/copies-of-debits.md). `cluster recover` failed, and the channel stayed stopped until the operator accepted an incomplete repair, although that was exact.

Cause: the repair reads the source only back to the loss, so it did not see the debit that the destination's `received` row names. The trim had taken the destination's records that would prove the agreement.
The copy of the first lost debit names that predecessor, but copies were used only after a trim of the source.

Fix: the repair always takes the predecessor from that copy. It reads and logs nothing more. A first debit without a copy, as before format version 6, still needs the destination's records.

Test: `repair_is_complete_after_a_trim_of_the_destination_before_its_loss`. Script: `earlier_trim_of_recovered_group_makes_repair_incomplete.py`.
