# Small faults of the controller and the commands that move replicas

All were leads from model-run tests of 0.3.0 or from pass 2, and were confirmed in the code or a unit test, not on processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| A drain's limit throttled the rebuild after that node's death. | It ends once the node is dead. | `limit_of_a_drain_does_not_bind_the_rebuild_of_a_dead_node` |
| `rebalance` printed "done" and had left out a silent node. | It names such nodes. | `rebalance_names_a_silent_node` |
| A slow node was evacuated although other nodes of its rack had failed. | Both count. A dead node is still rebuilt beside slow ones, since its groups have one copy. | `failed_node_of_the_same_rack_counts_toward_a_rack_failure` |
| `replace-node` left 20 and 4 replicas. One round of 8 moves in which the new node is slow gives that. | The command uses the new node even then. | `replacement_receives_the_replicas_although_it_is_slow` |
| A panic, as of the controller's thread, blocked on a full log pipe before the abort. | Servers queue the message, and wait 0.5 s. | `panic_ends_a_process_whose_log_is_blocked` |
| `move-leader` timed out during an index merge, although the change stays stored. | Only its message changed. | None |
| `--disks-are-current` did nothing for nodes of 0.2.0, which do not report their logs. | The command says to upgrade them. | None |
