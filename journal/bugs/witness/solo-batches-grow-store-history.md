# Each batch on one copy left a version in the store's history

- **Found by:** Model testers of pass 2. [The record for each batch](../../protocol/record-per-batch.md) has caused it.
- **Symptom:** With a versioned bucket on MinIO, a solo write slowed from 10 to 34 ms within 80 s. With `keep_etcd_history`, a node could add
  hundreds of revisions per second to a history that was sized for one in 2 s.
- **Cause:** Nothing removed or limited those versions. And the nodes compacted etcd only after a successful poll of the metadata, which can be rare or
  keep failing while solo leaders write.
- **Fix:** A node deletes the overwritten versions of its record, except one per 4 s, so that a bucket that is restored to an earlier time still shows that.
  It first tests on a temporary key that the store honours the version ID. With `keep_etcd_history`, it spaces its calls by 75 ms, unless `probe_budget` is set.
  Compaction has its own timer, and runs while the node's writes succeed.
- **Tests:** `versioned_bucket_keeps_one_version_of_a_record_per_interval`, `kept_history_spaces_the_calls_of_solo_leaders` and `history_is_compacted_only_while_writes_succeed`.
  In 8 minutes on one copy with 51,000 revisions of 180 B, etcd stayed between 2.2 and 2.6 MB from the second minute on.
- **Cost:** A versioned bucket needs `s3:DeleteObjectVersion`, and gets a `DELETE` per batch. With `keep_etcd_history`, a call on one copy waits up to 75 ms longer.
- **Remains:** A history that the operator keeps for longer than the quota allows still fills etcd. `docs/reference/witness.md` has the sizes.
