# A trim up to `credits-repair` made the repair incomplete

Found by a model tester of the ledger. The source still had every debit that the destination had lost, but `cluster recover` failed and asked for `--accept-incomplete`.

Cause: sequences have gaps, so the source's log could not prove that the trim had taken no debit after the destination's last credit.

Fix: the first debit after the cursor gets a [copy that names its predecessor](../../ledger/copies-of-debits.md). The repair also compares the `received` row itself, whose record can precede the loss by any time.

Test: `trims_keep_the_records_that_a_repair_needs_until_it_has_ended`, which had expected the incomplete repair. Script: `trim_up_to_repair_cursor_makes_repair_incomplete.py`.
