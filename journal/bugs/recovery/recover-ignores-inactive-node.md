# A recovery ignored the complete copy on an inactive node

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A node with a changed `peer_address` answered without replicas. The plan said that no replica was left, and the
  empty log later replaced that node's 100 records.
- **Cause:** Any answer counted as a complete list of replicas.
- **Fix:** The planner refuses a group that such a node may hold, and names the node. The status says that it does not report its
  replicas.
- **Tests:** `node_that_answers_without_its_replicas_blocks_the_recovery`, and the script of this name.
