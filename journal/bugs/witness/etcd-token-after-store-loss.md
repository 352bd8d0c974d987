# After etcd had lost its data, nodes with a password hung on their old token

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `rebuild-store` failed until every node was restarted, and no group failed over.
- **Cause:** That of [etcd-token-hides-restore.md](etcd-token-hides-restore.md).
- **Fix:** The same.
- **Tests:** The same test, and the reproduction `etcd_token_after_store_loss`.
- **Cost:** The same.
