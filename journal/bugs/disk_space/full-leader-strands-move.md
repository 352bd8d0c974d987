# After a full leader had handed over during a move, `rebalance` did not replace it

- **Found by:** A model tester of pass 3, in [a fix of that pass](../membership/no-handover-during-move.md).
- **Symptom:** The group stayed on one copy beside an empty node.
- **Cause:** The move waited for the full node, and the planner moved no group off a full node during a move.
- **Fix:** It replaces a move whose leaving node leads alone. An append with `min_copies = 2`, which gains nothing, causes no such handover.
- **Test:** The script of this name.
