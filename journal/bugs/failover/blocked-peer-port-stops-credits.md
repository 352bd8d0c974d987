# A node with a blocked peer port took its groups without a holder

- **Found by:** a model tester of failover.
- **Symptom:** Their writes had one unprotected copy, and their credits stayed pending.
- **Cause:** The first call started a takeover, although the node reached no node of its own rack.
- **Fix:** Such a node claims only after 1.2 s, whatever its clients do. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `isolated_node_lets_its_peers_go_first_and_takes_the_groups_that_are_left`, and the reproduction.
