# A nearly full follower made its group reject the commits of cursors

- **Found by:** A model tester of the [admission rule](../../storage/space-admission.md), whose first version had caused it.
- **Symptom:** `CommitCursor` got `DISK_FULL`, although the leader had space.
- **Cause:** Once the follower could lend no space, the commit asked for two copies, which never fences.
- **Fix:** The advance of a cursor asks for one copy, so it fences that follower as an append does.
- **Cost:** Without a holder, later writes then have one copy, so snapshots and the backup wait until the follower has space. The first append has the same effect.
- **Tests:** `cursor_advances_on_one_copy_beside_a_nearly_full_follower`, and the reproduction `full_follower_rejects_cursor_commits`.
