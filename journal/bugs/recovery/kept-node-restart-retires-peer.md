# A restart of the kept node during the checks left the peer retired

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** The command retired the peer, and the kept node then refused the recovery. An earlier fix of this pass caused that.
- **Cause:** The request had the boot ID and time from before the checks.
- **Fix:** The command reads them just before the first retirement. A later restart interrupts the command, which can be run
  again.
- **Tests:** The script of this name.
