# An isolated node that has restarted reports ready, and holds its calls

- **Found by:** A model tester of pass 1.
- **Symptom:** A node restarted while it reached neither its peers nor the witness. `/readyz` was 200, and each call took its
  whole timeout. 0.3.0 does the same.
- **Cause:** The store counts as answering until a register call has failed, and such a node sends none.
- **Fix:** Two unanswered calls on the node record count as silence of the store.
- **Tests:** The script `restarted_isolated_node_holds_calls`.
