# A drain deleted the other rack's only copy of a debit

- **Found by:** A model tester of [the wait for both racks](../../ledger/credits-wait-for-both-racks.md). No release had holders in the other rack.
- **Symptom:** Beside a dead node, the only other node of its rack began to drain. The loss of the survivor's rack then reversed credits whose debits had had both racks.
- **Cause:** The tail moved to the survivor's rack, and the leader kept earlier tails only on its present candidates.
- **Fix:** It keeps them on every node of the other rack.
- **Cost:** That node stays a holder until the group has another copy in its rack.
- **Test:** `debit_stays_on_a_draining_holder_in_the_other_rack`, and the script of this name.
