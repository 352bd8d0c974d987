# A grant after a rebuild restored a withdrawn one

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** A withdrawal that only a stopped node had was dropped, once the name got an unrelated grant in the rebuilt store.
- **Cause:** The merge had one version for a name's whole list. Also, a withdrawal that changed nothing in the rebuilt store did not win against a lost grant.
- **Fix:** Each grant has a version, and every command is an edit ([design](../../cluster/metadata-merge.md)).
- **Cost:** Format version 6.
- **Test:** `lost_withdrawal_outlasts_an_unrelated_grant_after_the_rebuild`, `withdrawal_after_a_rebuild_wins_against_a_lost_grant`
