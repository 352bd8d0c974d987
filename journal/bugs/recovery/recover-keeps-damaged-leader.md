# A recovery that kept the leader lost a record to undetected damage

- **Found by:** A model tester of pass 1.
- **Symptom:** The kept leader had one corrupt block, and the retired peer's intact copy was archived before the block was first
  read.
- **Cause:** An archived replica is no source of a repair.
- **Fix:** Before it retires a replica with entries, `recover` has the kept node read all segments and key runs of the group, and
  waits for the repair. If damage stays for `--timeout` beside an intact replica, it changes nothing.
- **Rejected:** A repair from the archive needs a transfer between generations, and fails once the operator has erased the retired
  node.
- **Tests:** The script of this name.
- **Cost:** Such a recovery takes as long as reading the kept replicas at the rate of a transfer. One whose other replica is lost or
  empty does not.
