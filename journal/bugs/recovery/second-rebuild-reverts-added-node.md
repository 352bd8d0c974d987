# A repeated rebuild kept silent nodes from restoring their placement

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** An added node was dropped.
- **Cause:** The second rebuild named the first as its source.
- **Fix:** It keeps every source while nodes and groups are unchanged. A first fix kept only the oldest, and a tester showed that
  this dropped the edits after an earlier rebuild (`earlier_rebuild_reverts_added_node`).
- **Tests:** The script of this name, and the unit test of `rebuild-reverts-added-node.md`.
