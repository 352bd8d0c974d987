# A node with a wrong prefix overwrote another cluster's directory record

- **Found by** a model-run test of 0.3.0.
- **Symptom.** The other cluster's node then started on a bare mount point.
- **Cause.** The mount check did not check which cluster the store holds.
- **Fix.** It compares and writes the record only in a store with this cluster's metadata, and writes it only after the node has adopted that version.
- **Test.** `node_of_another_cluster_ignores_the_directory_record`.
- **Regression.** The first version retried invalid metadata for ever, which blocked failovers (`invalid_metadata_blocks_failover`, by a model tester). That now counts as missing.
