# With etcd at its quota, the status named no cause and advised a forced recovery

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A failover's register calls failed for 10 s while the node showed as `up`.
- **Cause:** Only the poll of the metadata set the store's error, and only after all its retries.
- **Fix:** A write of the node's record whose result contradicts that error starts a poll at once. A poll reports the store's
  errors from its third second on.
- **Tests:** The script of this name.
- **Cost:** A node polls once per period while its store accepts records and the poll fails.
