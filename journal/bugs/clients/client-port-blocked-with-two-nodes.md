# With two nodes, a leader with a blocked client port kept its groups

- **Found by:** The model that worked on `leader-client-port-blocked.md` in pass 2.
- **Symptom:** Half of the groups failed through both nodes.
- **Cause:** A controller that reaches no majority did nothing, because its own node may be the unreachable one.
- **Fix:** It acts if another node's controller has polled it since its previous round, because its own client port then works.
  Behind a NAT it did not reach its own node either, so it now reads that status in process (`client_port_blocked_behind_nat`).
- **Tests:** `one_of_two_nodes_takes_the_leaders_while_the_other_reaches_it`, and the script of this name.
- A cut in both directions has [its own fix](client-network-lost-with-two-nodes.md).
