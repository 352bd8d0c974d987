# An isolated node took the groups of healthy leaders

- **Found by:** a model tester of failover.
- **Symptom:** Those groups were unavailable until the node returned.
- **Cause:** It took its isolation for a rack cut, and went before the idle fences of its peers.
- **Fix:** A node that no node of its own rack answers claims only after 1.2 s. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `isolated_node_lets_its_peers_go_first_and_takes_the_groups_that_are_left`, and the reproduction.
