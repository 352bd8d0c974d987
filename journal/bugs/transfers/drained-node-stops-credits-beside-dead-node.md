# A drained node stopped all credits beside a dead one

- **Found by:** A model tester of [the wait for both racks](../../ledger/credits-wait-for-both-racks.md), which had caused it. No release had the bug.
- **Symptom:** With one node of a rack of two drained and the other dead, every credit stayed pending.
- **Cause:** Both ends counted any connected node of the other rack as usable, although a drained one gets no tail.
- **Fix:** A node that is not active counts only at a destination that still replicates to it.
- **Cost:** The credits for such a destination wait until that node is active again, or the dead one returns.
- **Test:** `credits_flow_beside_a_dead_node_whose_rack_has_only_a_drained_one`, and the script of this name.
