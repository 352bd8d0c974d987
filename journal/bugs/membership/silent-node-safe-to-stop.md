# `--safe-to-stop` passed for a solo leader that did not answer

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The check passed during a short pause of the node. Stopping it made its groups unavailable.
- **Cause:** An unavailable group depended only on the nodes that had answered.
- **Fix:** It depends on every node of its placement and of its reported pairs. A paired group also depends on a member that does
  not report, because that member may have fenced the leader.
- **Tests:** `node_that_does_not_report_its_replica_is_not_safe_to_stop`, and the script of this name.
