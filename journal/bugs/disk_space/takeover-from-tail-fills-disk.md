# A takeover from a tail filled the disk for good

- **Found by:** A model tester of tails and elections.
- **Symptom:** `cluster recover` appended a tail until the disk had 0 bytes. The WAL stopped for all groups of the node, also
  after a trim and a restart.
- **Cause:** A candidate stored the parts of a tail without a check of free space.
- **Fix:** It drops a part that would leave less than a quarter of `min_free_disk_mb`, says so in its tail check, and continues
  once the part fits. A short last part is always stored, so an idle group still gets a leader for its trim.
- **Cost:** The group stays unavailable until the disk has space or the survivor returns. The plan of `recover` does not predict
  that, because no report has the size of a single tail. The command names the cause at its timeout.
- **Tests:** `takeover_from_a_tail_waits_for_space_and_keeps_the_wal_writable`, and the reproduction
  `takeover_from_tail_fills_disk`.
