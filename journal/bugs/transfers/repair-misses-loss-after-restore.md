# The repair missed a loss after a restore

Found by a model tester of the ledger. After a restore on a clock that was an hour ahead, a forced recovery lost a debit, and the repair found no disagreement.

Clients and channels see the higher of the replica's generation and the restored one, but the recovery knew only the first, so the visible generation did not change. Replicas now report the restored generation, and a recovery exceeds the highest of any group. For a cluster that 0.5.0 has recovered this way, the comparison no longer takes an equal generation as a proof.

Cost: one field in the status of a replica.

Test: `generation_exceeds_the_restored_one_that_any_group_reports`.
