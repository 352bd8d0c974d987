# A full node flushed its WAL 420,000 times

- **Found by:** The model that fixed storage in pass 1, in a node's metrics.
- **Symptom:** A node with a full disk and no load flushed without a pause.
- **Cause:** To free a WAL file that had grown beyond the maximum size, the node wrote empty frames until none fitted. A recycled
  file has space for one in each 80 bytes.
- **Fix:** A requested switch takes place at the next flush.
- **Test:** `full_disk_leaves_an_oversized_wal_file_with_one_flush`, which counted 2,500 flushes before.
