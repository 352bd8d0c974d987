# `TwinlogSlowNode` never fires for a node with a slow network that the controller empties quickly

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Delays the peer links of one node by 30 ms for 70 s, and evaluates TwinlogSlowNode: max(twinlog_slow_nodes) > 0 for
  30 s.
- **Cause:** In 0.3.0: slow acknowledgements are measured only on replication traffic
  (crates/twinlog-cluster/src/slow_nodes.rs:117-119), and controller.rs:109-110 reports only the current poll, against the intent
  of :100. A slow disk stays visible.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
