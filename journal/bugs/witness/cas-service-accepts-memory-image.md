# The CAS service missed the restore of a process with its restart marker

- **Found by:** The model that worked on [its parent](cas-service-serves-after-rollback.md) in pass 2.
- **Symptom:** Process 2 was cut off during a write. Process 1 stopped, and process 0 restarted on an earlier image with its marker. The write was gone.
- **Cause:** A marker and the report of any admitted process replaced the second report, even if that process had seen nothing of the other two.
- **Fix:** The reporter must have observed the restart: since the process last took part, it has answered or its machine has refused connections,
  without a gap of 3 s or an attempt that timed out, and its log has not become shorter. Reports carry that in an extension which earlier releases ignore.
  In the first version, a report that the cut had delayed ended the gap. The script failed in 2 of 7 runs on a busy machine.
- **Rejected:** Both reports at every start. Any crash while one process is down would then need an operator.
- **Tests:** `old_copy_with_its_marker_does_not_serve_with_a_process_that_was_cut_off`, and the script of this name.
  `every_start_adopts_what_the_process_has_confirmed_and_only_a_double_fault_blocks_it` tries the rule for one start on every combination of directories,
  hidden losses and unreachable processes. It assumes that the gap is noticed, and does not model Raft or `--trust-directory`.
- **Cost:** While one process is down, a second needs `--trust-directory` if it restarts during a cut, or after a hang of 3 s.
- **Remains:** An image that resumes without a restart, and two restored directories, with the proofs in the parent's file. A cut, a write and a restore
  that together take under about 1 s, or fall into a pause of the reporter of under 3 s. A firewall or [proxy](cas-restart-behind-proxy-needs-operator.md) that rejects connections looks like a process that is down.
