# One of two nodes kept its groups without the client network

- **Found by:** The model that fixed `client-port-blocked-with-two-nodes.md`.
- **Symptom:** Half of the groups failed through either node.
- **Cause:** Calls were forwarded only to the client port. No controller can move the leaders, because neither node can tell which has lost the network.
- **Fix:** With two nodes, the forwarder also dials the peer port, and eight bytes in the place of the hello pass that connection to the gRPC server. So no node has to know.
- **Rejected:** Failing calls as the evidence for moving the leaders caused `local-client-attracts-leaders.md`. Larger clusters do not use the peer port: the controller
  moves their leaders, and after a rack cut many links would stay on the replication network.
- **Cost:** Such a stream stays at the peer port until it fails. A node of 0.5.0 rejects it, with a warning every 5 s.
- **Tests:** `one_of_two_nodes_forwards_through_the_peer_port_if_the_client_port_is_cut`, and the reproduction. That expected one node to become the preferred leader of all groups,
  which would have passed with the wrong node. It now writes to every group through each node.
