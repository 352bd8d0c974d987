# `credits-repair` and a returned replica waited for each other

Found by a model tester of the ledger, as a regression of the [records for a repair](../ledger/records-for-a-repair.md). In one node's outage the cursor stopped retention, the logs outgrew that node's smaller disk, and the cursor waited for its pairing.

Cause: every tail set the cursor. But with a tail in the other rack, the loss of a rack loses nothing, as with a pair.

Fix: only a tail in its survivor's rack sets it.

Cost: after the loss of a survivor and its holder in the other rack, a trim can make the repair incomplete, as after the loss of a pair.
The cycle remains after a long rack cut, until the operator deletes the cursor (`repair_cursor_blocks_catch_up_after_cut.py`).

Test: `tail_in_the_other_rack_holds_no_trim_and_no_settlement`.
