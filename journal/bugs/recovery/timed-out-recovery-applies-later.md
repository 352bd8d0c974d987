# A recovery that had timed out took effect later

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The kept node had no witness contact. Long after the command had failed and the group was paired again, that node
  overwrote the register, and both copies were superseded.
- **Cause:** The replica kept the request without a deadline.
- **Fix:** The command sends nothing until the kept node has written to the store. The request carries the command's timeout,
  after which the replica abandons the recovery as a restart would. A write that is still in flight then is a CAS on a value from
  before the deadline, so any later election at the witness or fence defeats it. If it has landed, the group reports an
  interrupted recovery.
- **Tests:** `forced_recovery_writes_the_register_only_within_its_timeout`, and the script of this name. The model check has the
  new action `AbandonRecovery` wherever it has a crash.
- **Cost:** A recovery that needs longer than `--timeout` must be run again.
