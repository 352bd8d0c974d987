# `remove-node` failed in every run after an interruption behind its last edit

- **Found by:** a model tester of the operator's tools, on 0.5.0.
- **Symptom:** The rerun exited with "the cluster has no node with node_id 5". `replace-node` did the same.
- **Cause:** Its first step drains the node, which fails for an unknown one.
- **Fix:** A node that the metadata's edit history knows, and that is no longer listed, needs no step. An ID that never existed is still an error. It costs nothing.
- **Tests:** `nodes_change_under_load_without_a_failed_or_single_copy_write` repeats both commands, and the reproduction of this name.
