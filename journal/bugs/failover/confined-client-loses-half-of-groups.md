# Busy nodes kept their leaders in both racks

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** A client in the preferred rack read 8 of 16 groups.
- **Cause:** Nodes with 10,000 calls/s and no transfers skipped the takeover.
- **Fix:** That rule is removed. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `one_rack_takes_over_from_busy_nodes`, and the reproduction.
