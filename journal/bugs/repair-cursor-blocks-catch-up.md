# `credits-repair` and a returned replica waited for each other

Found by a model tester of the ledger, as a regression of the [records for a repair](../ledger/records-for-a-repair.md). In one node's outage the cursor stopped retention, the logs outgrew that node's smaller disk, and the cursor waited for its pairing.

Cause: every tail sets the cursor, and only the pairing of all groups releases it.

The bug is open. To set no cursor for a tail in the other rack [created money](tail-leaves-other-rack-without-repair-cursor.md), and was reverted.
The cycle lasts until the operator deletes the cursor, also after a long rack cut (`repair_cursor_blocks_catch_up_after_cut.py`).

Three further fixes were designed, and none was built:

| Option | Assessment |
|---|---|
| The leader deletes the cursor when its peer refuses a snapshot | Gives up the records of a repair in order to stay available, just while the group is on one copy. |
| A catch-up [in steps](two-copy-cursor-blocks-catch-up.md), and a probe that passes once the entries with credits have two replicas | Passes both scripts, whose transfers end early. Under continued transfers the last credit is always beyond the peer's log. |
| The cursor advances to the time that all groups have on two replicas | Sound, and the likely fix. A probe must answer with that time, each leader must map it to an offset, and the steps of all groups must follow it. The first credit of each channel after a new offset needs its predecessor again. |

Expected failure: `tail_in_the_other_rack_holds_no_trim_and_no_settlement`.
