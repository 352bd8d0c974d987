# With S3, a full follower took over only after 16 s

- **Found by:** A model tester of the fixes to the claim. No release had the bug.
- **Symptom:** After the crash of its only peer, or of the other rack, a node with a full disk served no read for 16.6 s. 0.5.0 took 0.1 s.
- **Cause:** It let the other rack go first for two timeouts of [the claim](../../protocol/takeover-claim.md), and on S3 that timeout is at least 8 s.
- **Fix:** A loser no longer yields to a peer whose disk is full, so the full node need not wait for the expiry. To skip the wait for a peer that refuses connections would give the groups to the full disk in a cut with resets.
- **Cost:** Such a loser also sends the fences that it has started before the decision.
- **Test:** `groups_of_a_winner_with_a_full_disk_do_not_wait_for_a_long_claim`, and the script of this name.
