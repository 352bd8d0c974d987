# A restore from a base paid a refunded hold again

- **Found by:** A model tester of [the write-off of lost holds](../corruption/refund-of-lost-hold-counts-twice.md). No release had `accept-loss`.
- **Symptom:** A backup took a base after a refunded hold had come back, and before its write-off. A restore of that snapshot had the hold open, and its void created 30.
- **Cause:** A restore kept the command that accepts a loss, but `install_base` still cleared the acceptances of a base.
- **Fix:** It keeps them. The leader of the restored group then writes off those holds, and withdraws the acceptance.
- **Cost:** None.
- **Tests:** `accepted_losses_are_encoded_and_restored`, which had asserted the opposite and fails without the fix, and the script of this name.
