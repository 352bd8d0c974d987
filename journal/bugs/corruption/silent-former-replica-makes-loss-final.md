# A loss counted as final while a replaced replica with an intact copy was down

- **Found by:** A model tester of the fixes for lost ranges.
- **Symptom:** A rebuild found a corrupt block on the survivor, and a credit was rejected, although the former replica later restored every record.
- **Cause:** [The wait for holders](../tails/silent-holder-makes-repairable-loss-final.md) did not include the former members of the pair.
- **Fix:** It includes every node that an epoch since the lost range names.
- **Cost:** `remove-node` refuses such a node until it has answered, or the loss is accepted.
- **Test:** `credits_wait_for_a_replaced_replica_that_has_the_lost_balances`, and the script of this name.
