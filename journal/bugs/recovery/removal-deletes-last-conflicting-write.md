# A replica whose last write contradicts the group's log is deleted after a move

- **Found by:** a model tester of pass 3, who attacked [the fix of its parent](removal-deletes-conflicting-replica.md).
- **Symptom:** After a documented window and a move, the only copy of one payment was deleted without a report.
- **Cause:** The query names the commit index, which lags behind the last acknowledged append after a restart.
- **Fix:** If commands follow the commit index up to the end of a later paired epoch, the query names the start of that epoch. The pair may
  have committed them with it. The message and the leader's rule are unchanged.
- **Tests:** `removal_requires_the_paired_epoch_that_may_have_committed_a_command`, and the reproduction of this name. That now logs the
  payment before the rejoin. Before, the payment's own WAL record often stored the commit of the rejoin, which hid the bug.
- **Cost:** A needless archive, if a leader logs calls and is cut off within a round trip of starting a paired epoch, and is replaced before it returns.
- **What remains:** [Last writes in an epoch that the group has](removal-deletes-tail-of-shared-epoch.md).
