# The CAS service served after some rollbacks

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Process 2 was down during a fence. Process 0 was then restored to before it, and process 1 was emptied or down. The
  service served without the fence, and the fenced replica returned an old balance.
- **Cause:** Process 0 cannot prove that its directory is current: it has rebooted, its marker was restored too, or it runs 0.1.0.
- **Fix:** Three rules. Beside a directory that is empty or known to be old, a process that needs both reports also needs
  `--trust-directory`. A restart marker replaces the second report only if the first is of a process that takes part already.
  `cluster init` and `finalize-upgrade` refuse a process of an earlier release. So that an interrupted first start needs no flag, a
  new service elects only once all three directories are written.
- **Rejected:** Both reports at every start. A restart while one process is down would stop the service, and the first case below
  would remain, because a memory image resumes without a start.
- **Tests:** `admission::undetectable_old_copy_does_not_serve_with_a_process_that_missed_a_write`,
  `admission::processes_restart_in_turn_while_the_third_is_down`, and the reproduction.
- **Cost:** The operator's flag is needed if one process is down or has lost its directory, and the other two were both stopped, or
  one of them has rebooted. Restarts and reboots of a healthy service need none, and neither does the replacement of one disk.

## What no rule can detect

In each row, every process that answers has the same state in both executions. The second is plain use, which must not need an operator.

| Execution with a loss | Execution without one |
|---|---|
| Process 2 is cut off, and process 0 is imaged with its memory. The processes 0 and 1 confirm a write. Process 1 stops, the image resumes, and the cut ends. | Process 0 pauses at the time of the image, and nothing is written. Process 1 stops, process 0 resumes, and the cut ends. |
| Process 2 is down, and the other two directories are copied. A write is confirmed. Both machines reboot on the copies. | Both machines lose power at the time of the copies. |

For the second row, 0.6.0 considered `--trust-directory` whenever two rebooted processes are ahead of the third, or had marked it absent. In the script the copies are taken within milliseconds of
its stop, with no write in between. They equal a site whose three machines lose power in that order, which must resume by itself. Every later trace is on the two restored directories.
That holds for any mark that is written before the first write without process 2, because the copies can precede the mark. A safe rule would thus need all three processes for each write,
which stops the witness at one failure, or an operator after each power loss of the site. The number of nodes does not matter: the script's write is on no other machine.
A node's write is also on its disk (R17), so there the loss takes that node too.

The reproduction `cas_service_accepts_two_restored_directories` shows the second, as an expected failure. An image whose process
[restarts](cas-service-accepts-memory-image.md) is refused. Detection is then left to the nodes' records.
Since the service names its term, [a node that starts after such a restore waits for a second one](../rollback/restored-store-elects-fenced-replica.md).
