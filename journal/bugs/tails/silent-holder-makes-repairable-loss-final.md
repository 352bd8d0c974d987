# A loss counted as final while the holder of an intact tail was down

- **Found by:** A model tester of the core.
- **Symptom:** After a corrupt block on a survivor, a credit was rejected and a hold lost its timer, although the holder later restored every record.
- **Cause:** The search for lost entries counted only the reachable nodes.
- **Fix:** The epochs in the log name the holders of each lost range. Both replicas connect to those, and credits and expiries wait for their answers. `accept-loss` ends the wait for a holder that never returns. To count the replica as corrupt meanwhile would keep the group on one copy.
- **Cost:** The credits and holds of lost keys wait for a stopped holder, even if it has deleted its tail.
- **Test:** `credits_wait_for_a_holder_that_may_have_the_lost_balances`, and the script of this name.
