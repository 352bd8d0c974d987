# twinlog's writes filled etcd beyond its quota

- **Cause:** Before 3.5.33 and 3.6.14, `costTxnReq` ignores nested transactions, and a request without a cost passes. All of twinlog's puts are nested.
- **Fix:** A transaction with a write has a put in its outermost failure branch, which has a cost and never runs.
- **Tests:** `store_above_its_quota_fails_the_write_check` and `periodic_writes_fill_the_quota_only_if_the_history_is_kept`, which failed on 3.5.30, and the script of this name.
