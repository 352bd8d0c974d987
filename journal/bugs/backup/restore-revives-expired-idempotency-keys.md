# A restore revived expired idempotency keys

- **Found by** a model tester of the operator's tools, with `restore_revives_expired_idempotency_keys.py`.
- **Symptom.** The repeat of a payment whose ID had expired before the snapshot was answered with the old result, and never applied.
- **Cause.** The restore dropped the expiry command, whose index belongs to the old log. Retention expires only whole segments, and the new log has other ones.
- **Fix.** The plan finds the snapshot's last expiry, and the stream omits the keys below it, as compaction does. Translating the index was rejected: elections add entries during the load, so only the leader could do it, with a new command format.
- **Cost.** The plan reads the files of a trimmed group backward to its last expiry, at worst all of them once more. A restore that 0.5.0 has begun may have to be finished by 0.5.0.
- **Test.** `restore_omits_the_idempotency_keys_that_have_expired`.
