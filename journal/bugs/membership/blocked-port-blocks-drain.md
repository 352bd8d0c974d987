# A node could not be drained while its peer's client port was blocked

- **Found by:** a model tester that reproduced the project's known bugs.
- **Symptom:** 2 of 4 replicas never started to move.
- **Cause:** The staying replica leads a move, and a node that clients do not reach must not lead.
- **Fix:** Once the controller has taken that node's leaders, the drain first moves its replica of such a group, under the draining node as the leader.
- **Cost:** These groups are copied twice. The drain still waits if the blocked node's rack has no other node.
- **Tests:** `drain_first_replaces_a_peer_whose_client_port_stays_unreachable`, and the reproduction.
