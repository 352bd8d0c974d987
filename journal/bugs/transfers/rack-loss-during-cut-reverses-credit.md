# A credit had both racks while its debit had one

- **Found by:** A model tester of the fixes to transfers. 0.5.0 has the bug.
- **Symptom:** One node was dead, and its peer was cut off from that rack. The loss of the peer's rack reversed a credit that a paired group had applied.
- **Cause:** Any retained tail released a credit, at once in a cut or a catch-up, and otherwise after 3 s. A leader also had a tail in the other rack deleted once one in its own rack had replaced it.
- **Fix, cost, and the proof for what remains:** [Credits wait for both racks](../../ledger/credits-wait-for-both-racks.md).
- **Tests:** `credit_waits_while_only_its_source_is_cut_off_from_the_other_rack`, `credit_waits_while_its_source_catches_up_after_a_rack_cut`,
  `credit_waits_while_no_node_of_the_other_rack_holds_its_tail`, `debit_stays_in_the_other_rack_after_its_tail_has_left_that_rack`, and the script of this name.
  `rack_loss_before_catch_up_reverses_credit` shows the remainder, and is expected to fail.
- **Changed tests:** The tests of the repair used this bug to lose a debit. They now stop the whole other rack for the payment, and let only the destination catch up.
