# A paused or isolated pair deleted by a removed limit

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** With a slow witness, 10 of 64 records were deleted. The command had exited with 1, and named both nodes.
- **Cause:** Retention applied the cached limits, except in a list of cases: after a start, and on one copy after a failed poll.
- **Fix:** One rule replaces those cases. A due deletion waits until a poll that has started after it finds the same policy in the
  store. The node requests that poll, at most once per `maintenance_interval`.
- **Rejected:** Waiting for a poll after a pause leaves the isolated pair. A lease from the last poll leaves a window of its length.
- **Tests:** `retention_deletes_only_after_a_later_poll_has_found_the_same_limits`, the script of this name, and
  `isolated_pair_trims_by_old_limit`. `witness-outage-fills-disks.md` has the later exception for a filling disk.
- **Cost:** Retention frees no space during a witness outage, which an isolated pair cannot tell from its isolation. A node logs
  that every minute, and `twinlog trim` still works. A trim comes up to one `maintenance_interval` later.
