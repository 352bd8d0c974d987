# No documented step removed a lost holder before `finalize-upgrade`

- **Found by:** A model tester of [the wait for holders](../tails/silent-holder-makes-repairable-loss-final.md). No release had the bug.
- **Symptom:** `remove-node` needed `accept-loss`, which needed `finalize-upgrade`, which needed `remove-node`.
- **Cause:** The only documented end of that wait needs format version 6.
- **Fix:** A node that starts on an empty disk answers that it lacks the entries, at any version. The error of `remove-node` now says so. To skip the wait before version 6 would bring back the loss of the only intact copy.
- **Cost:** A process must run once under the lost ID.
- **Test:** `credits_wait_for_a_holder_that_may_have_the_lost_balances`, and the script of this name, which now follows that advice.
