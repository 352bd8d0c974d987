# A delayed recovery request took effect after the command had exited

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The kernel retransmitted the request after a cut, and it superseded a survivor that had resumed.
- **Cause:** The node counted the timeout from the request's arrival.
- **Fix:** The status has the node's boot ID and monotonic time, and the timeout counts from the time of sending on that clock.
  After a request with an unknown outcome, the command waits for the timeout before it exits.
- **Tests:** `delayed_recovery_request_is_refused`, and the script of this name.
- **Cost:** A node of an earlier release ignores the timeout.
