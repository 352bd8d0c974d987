# A restarted CAS follower never took part while the leader's disk stalled

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Two processes with healthy disks committed nothing.
- **Cause:** The follower needs the leader's report, which waits for the disk. The leader's heartbeats to the other follower
  prevented an election.
- **Fix:** The leader answers no report, so it suspends its Raft requests
  ([../partial-failures-of-the-cas-service.md](../../witness/partial-failures-of-the-cas-service.md)). After a reboot or on an empty directory, a
  process needs both reports. So after 3 s without a flush, a process that is not admitted gets the position that the reporter has
  sent to others, durable or not. If that entry is then lost in a crash, the wait for it needs `--trust-directory`.
- **Tests:** `unresponsive_process_is_suspended_until_it_answers`, and the reproduction `cas_restart_in_leader_stall`.
- **Cost:** A stall of only the leader's disk for more than 1.5 s now causes an election.
