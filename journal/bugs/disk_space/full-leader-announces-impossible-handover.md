# A full leader announced a handover that could not start

- **Found by:** the rewritten `witness_outage_fills_disks.py`, in 4 of 14 runs.
- **Symptom:** In a witness outage with nearly full disks, appends got `UNAVAILABLE` and "reaches no leader" instead of `DISK_FULL`, although the group had a leader.
- **Cause:** After a fence without a reply, a transfer of the leadership waits for the witness. The leader still sent appends to its successor.
- **Fix:** It names a successor only if the group is paired or the witness answers. That costs nothing.
- **Test:** `full_leader_that_cannot_hand_over_without_the_witness_reports_its_full_disk`, and that script.
