# `credits-repair` and a returned replica waited for each other

Found by a model tester of the ledger, as a regression of the [records for a repair](../ledger/records-for-a-repair.md). In one node's outage the cursor stopped retention, the logs outgrew that node's smaller disk, and the cursor waited for its pairing.

Cause: every tail sets the cursor, and only the pairing of all groups releases it.

The bug is open. To set no cursor for a tail in the other rack [created money](tail-leaves-other-rack-without-repair-cursor.md), and was reverted.
The cycle lasts until the operator deletes the cursor, also after a long rack cut (`repair_cursor_blocks_catch_up_after_cut.py`).

Expected failure: `tail_in_the_other_rack_holds_no_trim_and_no_settlement`.
