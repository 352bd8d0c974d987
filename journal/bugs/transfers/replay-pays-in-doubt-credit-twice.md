# A replay paid an in-doubt credit twice

Found by a model tester that followed earlier leads. A second loss took the in-doubt hold of a credit that had been applied before. The second repair replayed it as a payment.

Deliveries honored the in-doubt bound of the `received` row, and replays did not. A correction now has the logical time of each replay, the node applies the bound, and the command warns of each such hold.

Cost: two fields of `Reconcile`. A dry run does not show which replays become holds.

Test: `replay_of_a_credit_that_an_earlier_correction_has_declared_in_doubt_becomes_a_hold`.
