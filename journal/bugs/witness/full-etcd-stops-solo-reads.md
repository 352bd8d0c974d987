# An etcd at its quota stops the reads of groups on one copy

- **Found by:** a model tester of pass 2. [The record for each batch](../../protocol/record-per-batch.md) has caused it.
- **Symptom:** Solo groups refuse reads, although etcd still answers plain reads. 0.3.0 served them.
- **Cause:** A call on the record is a transaction, and such an etcd refuses those that only read too.
- **Fix:** If etcd refuses a transaction that only reads, for its quota or a permission, the client reads each key with a request of its own.
- **Tests:** `store_above_its_quota_fails_the_write_check`, and the script of this name.
