# etcd grows without the role root (open), and nodes stopped compacting at its quota

- **Found by:** The review of the project's known issues.
- **Symptom:** Nothing compacts an etcd whose user lacks `root`. At the quota no group fails over. Nodes with the role also stopped
  compacting a minute after the quota had rejected their last write.
- **Cause:** A node compacts only while its writes succeed, so that one with wrong settings leaves another cluster's store alone.
- **Fix:** It also compacts while the store reports a capacity problem. `defrag` and `alarm disarm` remain the operator's, since they block members.
- **Open:** Without the role, [no client can compact](etcd-user-cannot-compact.md), and each write of a register adds a revision. So no change of twinlog
  bounds the history. Refusing such a user would stop clusters whose etcd compacts by itself, which a client cannot see at its start.
- **Tried:** On 3.5.30, a user with `readwrite` on all keys revoked the lease of one key and deleted another. Both stayed readable at their earlier revisions, and etcd denied `compact` and `defrag`.
  Fewer writes would only postpone the quota, since each fence needs one. The same held in 0.5.0.
- **Tests:** `history_is_compacted_while_the_quota_rejects_writes`, and the reproduction `etcd_grows_without_root`, which is expected to fail.
