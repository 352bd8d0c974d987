# Open: a restarted controller does not return the leaders that it has moved

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** After a blocked client port, the node leads no group until `rebalance`.
- **Cause:** The moved groups are only in the controller's memory.
- **Fix:** Not tried.
- **Tests:** The script of this name, which is expected to fail.
