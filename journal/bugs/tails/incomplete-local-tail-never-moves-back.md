# An incomplete tail never moved back to the other rack

- **Found by:** A model tester of [the wait for both racks](../../ledger/credits-wait-for-both-racks.md). No release had holders in the other rack.
- **Symptom:** Beside a dead node, a cut of 5 s moved a tail to a node without the budget for it. After the heal, the group's credits waited until the dead node was replaced.
- **Cause:** Only a tail that protected its entries moved.
- **Fix:** The move to the other rack no longer needs that, unless a learner is getting the same entries.
- **Cost:** One prefill, which adopts the former tail.
- **Test:** `incomplete_tail_returns_to_its_former_holder_in_the_other_rack`, and the script of this name.
