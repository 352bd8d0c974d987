# No call reached a leader that was recovered from a former replica

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The status showed the group as solo, and every call failed.
- **Cause:** Nodes and clients try only the placed nodes, and a recovery did not change the placement.
- **Fix:** The edit in which the leader records its generation also makes it replace the placed node of its rack. The command
  waits for that, and sends the metadata to the nodes. Recording it as the leaving node was rejected: the lost member of its rack
  could then not be removed before the other one was replaced.
- **Tests:** `recovered_leader_replaces_the_placed_node_of_its_rack_once`, and the script of this name.
