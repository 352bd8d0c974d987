# With two nodes, a cut with resets ignored the writers

- **Found by:** a model tester of the claim.
- **Symptom:** The node without clients won 4 of 10 cuts.
- **Cause:** A refusal by the only peer made both nodes claim at once.
- **Fix:** A node without a writer waits 75 ms. That also delays the failover of such a node after a crash of its only peer.
- **Tests:** `node_with_the_writers_wins_if_the_cut_of_two_nodes_resets_connections`, and the reproduction.
