# `TwinlogSlowNode` never fired for a node with a slow network that the controller emptied quickly

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** `twinlog_slow_nodes` was above 0 for 21 s, and the alert needs 30 s.
- **Cause:** Slow acknowledgements are measured only on replication traffic, which an empty node lacks.
- **Fix:** Such a node counts until it has replicas again, or for `controller.dead_node_timeout`.
- **Tests:** The script of this name.
