# A complete tail moved back to the holder that it had outgrown

- **Found by:** A model tester of [the wait for both racks](../../ledger/credits-wait-for-both-racks.md). No release had holders in the other rack.
- **Symptom:** Beside one dead node, a tail outgrew its holder in the other rack, became complete on a larger disk, and moved back. Writes lost their protection, and snapshots failed.
- **Cause:** Any former holder counted as having the budget.
- **Fix:** While the tail is in the leader's rack, a former holder needs spare budget for the entries that it lacks.
- **What remains:** A leader that has restarted requires only some spare budget. The group's credits wait with either holder.
- **Test:** `complete_tail_does_not_return_to_a_holder_that_it_has_outgrown`, and the script of this name.
