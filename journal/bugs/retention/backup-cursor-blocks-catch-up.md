# A small follower and a running backup waited for each other

- **Found by:** The model that restored the simulator's check of full disks beside a backup. The simulated operator had deleted the backup's cursors.
- **Symptom:** The group stayed on one copy, and the backup stopped, although the follower had space for a part of the log.
- **Cause:** The [catch-up in steps](../disk_space/two-copy-cursor-blocks-catch-up.md) needed a cursor exactly at `two_copy_offset`. Inside a segment that is a lower bound, which a backup passes.
- **Fix:** Any holding cursor from that offset on counts.
- **Cost:** A consumer of single copies can cause a step too.
- **Test:** `retention_frees_full_disks_beside_a_running_backup`. It allows 30 s in all. One seed once needed more, with a backlog of 2 MB instead of the usual 0.4 MB,
  probably because [a flapping status](../disk_space/disk-full-flag-flaps-during-failing-downloads.md) had prolonged its load.
