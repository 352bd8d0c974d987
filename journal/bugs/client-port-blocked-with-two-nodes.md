# With two nodes, a leader with a blocked client port kept its groups

- **Found by:** The model that worked on `leader-client-port-blocked.md` in pass 2.
- **Symptom:** Half of the groups failed through both nodes.
- **Cause:** A controller that reaches no majority did nothing, because its own node may be the unreachable one.
- **Fix:** It acts if another node's controller has polled it since its previous round, because its own client port then works.
  Behind a NAT it did not reach its own node either, so it now reads that status in process (`client_port_blocked_behind_nat`).
- **Tests:** `one_of_two_nodes_takes_the_leaders_while_the_other_reaches_it`, and the script of this name.
- **Remains** for a cut in both directions (`client_network_lost_with_two_nodes`, expected to fail), which needs `move-leader` or a stop
  of that node. Whichever node has lost the network, each has a working peer link, no poll, and possibly calls of nearby clients.
  Failing calls were tried as the evidence, which caused `local-client-attracts-leaders.md`.
