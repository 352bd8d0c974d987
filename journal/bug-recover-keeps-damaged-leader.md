# Open: a recovery that keeps the leader can lose a record to undetected damage

- **Found by:** A model tester of pass 1.
- **Symptom:** The kept leader had one corrupt block, and the retired peer's intact copy was archived before the block was first
  read.
- **Cause:** An archived replica is no source of a repair.
- **Fix:** None yet. Either verify the kept replica's segments before any retirement, or repair from an archive where index and
  epoch match. `dump --archived` still prints the record.
- **Tests:** The script of this name, which is expected to fail.
