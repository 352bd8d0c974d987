# Flushed WAL sectors that return to their earlier contents look like a torn write

- **Found by:** reading, in pass 2. Pass 3 showed it on real processes.
- **Symptom:** Both nodes lose power after an acknowledged append, and both disks return the earlier contents of its sectors. The group resumes without it.
- **Cause:** The disks have lost a confirmed flush, which the promises exclude. This is the window of two old copies in `docs/reference/guarantees.md`.
- **Fix:** None is possible while a pair commits without the witness, as the requirements demand, and without [any third node](unrecorded-windows.md), which could at least detect the loss. In execution A, both nodes lose power before these sectors are written, and nothing is acknowledged. In
  execution B, both flushes end, the append is acknowledged, and the sectors revert at the power loss. No node has written a record to the
  store in between, and a reboot clears the restart markers. So the disks and the store are equal, and A is a power loss of the whole site, which must resume without an operator.
- **Window:** One intact disk, a restart marker, a later WAL frame, a later node record or a [position on another node](../../protocol/wal-position-keepers.md) shows the loss. Each commit on one copy has
  such a record. With two nodes, only a store write for each paired commit would close the window, and would stop a healthy pair in a witness outage.
- **Redundancy does not help:** The second copy of each WAL page is written by the same flush, and reverts with it. So does any further flush, file or delay before the
  acknowledgement, since B can revert all writes after the cut. Only the payer has a trace, and the reader can be another client.
- **Test:** The reproduction of this name, which is expected to fail.
