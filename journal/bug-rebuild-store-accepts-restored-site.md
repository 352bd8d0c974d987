# `rebuild-store` took a restored site for a power loss

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** With the CAS service and both nodes on snapshots 3 s apart, the command resumed generation 1 without ten
  acknowledged payments.
- **Cause:** Record counters within eight of each other counted as a power loss on every backend.
- **Fix:** Only S3 can lose writes in a power loss, so the CAS service and etcd need `--disks-are-current`. **The case remains on
  S3**, where the disks of both executions are equal. Requiring the flag there would close it, and would end the documented
  one-command procedure for MinIO.
- **Tests:** `rebooted_pair_on_a_recent_backup_needs_an_attestation_unless_the_store_can_lose_writes`, which replaces a test that
  expected the resumption on the CAS service, and the script of this name. The script `minio_power_loss_ext4` covers S3.
