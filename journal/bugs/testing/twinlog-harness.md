# Bugs in the harness

| Found by | Bug | Fix for the whole kind | Regression test |
|---|---|---|---|
| Random schedules 45, 112 and 137, as acknowledgements under isolation | Undoing a `stop` resumed and restarted a process that a `pause` still held, so the checker believed a running node to be paused. A restart after a `kill` also ran briefly before its pause. | No process is resumed or started while any fault halts it. | `paused_node_stays_paused_when_another_fault_on_it_ends` |
| The independent audit | `rack-a` and `rack-b` were resolved by the parity of the node ID, so a cut missed a node that was added later. | Targets are resolved from the racks in `cluster.json`. | `rack_target_follows_the_racks_of_added_nodes` |
| The independent audit | A `flush_error` that had not fired survived `heal`, and ended the node later. | Undoing it cancels it. | `paused_node_stays_paused_when_another_fault_on_it_ends` |
| The independent audit | `local up` silently kept the settings of a first attempt that had failed. | A cluster that was never initialized is created anew, and other settings for an existing one are refused. | `cluster_that_cannot_start_reports_the_cause_and_leaves_no_process` |
| A broken product on purpose | porcupine-rs took 60 GB on a wrong history. | See ../history-checker.md. | `porcupine_timeout_is_a_violation` |
| Trying bad input | The size limit of a workload file used the file's metadata, so `/dev/zero` was read without end. | The read itself is limited. | `endless_file_is_refused` |
| A node replacement under load | A replica that moved during the final read was taken for an empty log, and every record was reported lost. | The read waits for moves and is repeated after a change of placement. An unreadable copy is one violation, and no evidence of loss. | `unreadable_copy_is_rejected_but_not_taken_for_lost_writes` |
| The retention run | Four tasks could not read 4,000 groups before their records were trimmed on a busy machine, and their passes came in bursts. | 64 tasks, paced evenly over each pass. | None; the report counts what stays unverified. |
| Random schedule 867, as a broken subscription | The group was down for longer than the retention of 4 s, and the subscription rightly ended with `OFFSET_OUT_OF_RANGE`. The checker did not know that case. | It is accepted only with retention, that error, and a final start offset beyond the subscriber's. | `subscription_may_end_early_only_with_an_error_after_retention_trimmed_its_next_record` |
| Random schedule 920, as an exited process | The search for processes that a user has restarted used a list from before a stopping node's exit. It adopted the dead process, and so forgot that its exit was expected. The cause is inferred from the logs. | Only a running process is adopted. | None: the race needs an exit during the scan of `/proc`. |
