# `rebuild-store` took a restored site for a power loss

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With the CAS service and both nodes on snapshots 3 s apart, the command resumed generation 1 without ten acknowledged
  payments.
- **Cause:** Record counters within eight of each other counted as a power loss. On S3 the disks of both executions are equal.
- **Fix:** The rule is removed: pass 1 restricted it to S3, and since pass 2 rebooted nodes need `--disks-are-current` on every
  store.
- **Tests:** `rebooted_pair_on_a_recent_backup_needs_an_attestation`, and the script of this name. The script
  `minio_power_loss_ext4` now passes the flag. No test restores a site on S3, because the command no longer knows the backend.
- **Cost:** One more flag after a power loss in which MinIO has lost writes.
