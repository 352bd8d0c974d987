# An etcd at its quota stops the reads of groups on one copy

- **Found by:** a model tester of pass 2. [The record for each batch](record-per-batch.md) has caused it.
- **Symptom:** Solo groups refuse reads, although etcd still answers plain reads. 0.3.0 served them.
- **Cause:** A call on the record is a transaction, and such an etcd refuses those that only read too.
- **Fix:** Open. The call could read its two keys with separate requests.
- **Test:** The script of this name, which is expected to fail.
