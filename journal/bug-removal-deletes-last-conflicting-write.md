# A replica whose last write contradicts the group's log is deleted after a move

- **Found by:** a model tester of pass 3, who attacked [the fix of its parent](bug-removal-deletes-conflicting-replica.md).
- **Symptom:** After a documented window and a move, the only copy of one payment was deleted without a report.
- **Cause:** The query names the commit index, which lags behind the last acknowledged append after a restart.
- **Fix:** Open, and not tried for lack of time. Archiving every differing tail would also archive the uncommitted tail of each crashed leader.
- **Test:** The reproduction of this name, which is expected to fail.
