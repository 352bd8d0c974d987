# With two nodes, a leader with a blocked client port kept its groups

- **Found by:** The model that worked on `bug-leader-client-port-blocked.md` in pass 2.
- **Symptom:** Half of the groups failed through both nodes.
- **Cause:** A controller that reaches no majority did nothing, because its own node may be the unreachable one.
- **Fix:** It acts if a client's call has reached its node, and no leader, since its previous round. A node without the client
  network receives no calls. Polls from the silent node were rejected as evidence, because they show only a one-way block.
- **Tests:** `one_of_two_nodes_takes_the_leaders_while_it_cannot_serve_its_clients`, and the script of this name.
- **Cost:** If clients reach both nodes, and those do not reach each other's client port, the leaders can change sides every 5 minutes.
