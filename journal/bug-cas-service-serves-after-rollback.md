# The CAS service serves after some rollbacks (open)

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Process 2 was down during a fence. Process 0 was then restored to before it, and process 1 was emptied or down. The
  service served without the fence, and the fenced replica returned an old balance.
- **Cause:** Process 0 cannot prove that its directory is current: it has rebooted, its marker was restored too, or it runs 0.1.0.
- **Why it is open:** In a second execution, process 0 stops at the time of its copy, and no fence is written. The processes 0 and 2
  have the same state in both executions, and process 1 has nothing to say in either. So any rule that refuses the first also
  refuses the second, in which the documents promise that the service resumes by itself. This was analysed, and nothing was built.
- **Test:** The reproduction `cas_service_serves_after_rollback`, as an expected failure.

| Possible rule | Covers | Breaks |
|---|---|---|
| Beside an empty directory, one without a marker needs `--trust-directory` | The reboot with an emptied process 1, but not two restored directories | The automatic recovery from a power loss that destroys a disk: `rebooted_processes_serve_once_the_dead_one_is_replaced` and the random faults |
| Every start needs both others | A restored marker, but not a resumed memory image | A restart while another process is down: `two_restarted_processes_recover_the_snapshot_and_the_log` |
| `finalize-upgrade` refuses a service of 0.1.0 | That release, in finalized clusters | Nothing known |
