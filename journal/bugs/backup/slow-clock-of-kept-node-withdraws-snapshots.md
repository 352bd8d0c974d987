# A slow clock of the kept node withdrew snapshots

- **Found by:** A model tester of the fixes to `recover`. No release had the bug.
- **Symptom:** After a reboot of the kept node with a slow clock, the generation preceded the recovery by 63 s, and the backup withdrew valid snapshots.
- **Cause:** [The earlier fix](slow-operator-clock-withdraws-snapshots.md) preferred even an unconfirmed time of the node.
- **Fix:** The node reports only a time that a second clock has confirmed. Otherwise the command's clock applies.
- **Cost:** A slow clock of the operator's machine still withdraws snapshots if the kept node has rebooted without the other rack.
- **Test:** `generation_of_a_recovery_ignores_the_unconfirmed_clock_of_the_kept_node`.
