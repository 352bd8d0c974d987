# `rebuild-store` for a staging copy overwrote the store of an unreachable original

- **Found by:** A model tester of pass 1.
- **Symptom:** Every node of the original then exited.
- **Cause:** The command identified its store by a write of the nodes, and nodes write nothing to a lost store.
- **Fix:** Before it replaces stored metadata, the command writes a key, and one node must read that version. Nodes of 0.3.0 cannot,
  so only the check of the addresses protects against those.
- **Tests:** `store_that_no_node_reads_is_not_rebuilt`, and the script of this name.
- **Cost:** One more key, also in a store that is refused.
