# A solo leader that loses the witness stays ready

- **Found by:** A model tester of pass 1.
- **Symptom:** `/readyz` stayed 200 on a node that lost the witness after it had fenced its peer.
- **Cause:** Readiness checks the witness only while register calls are unanswered, and a leader that has fenced makes none.
- **Fix:** Two unanswered calls on the node's record count too.
- **Tests:** The script of this name.
