# Without TLS, one flipped bit in a request made a node revoke the store

- **Found by:** A model tester of pass 1.
- **Symptom:** The CAS service stored a corrupt node record, and no group failed over until `rebuild-store`.
- **Cause:** That of [cas-corrupt-replication-undoes-fence.md](cas-corrupt-replication-undoes-fence.md).
- **Fix:** The same.
- **Tests:** The same.
- **Cost:** The same.
