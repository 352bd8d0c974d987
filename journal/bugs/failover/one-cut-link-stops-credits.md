# One cut link stopped the credits between two leaders

- **Found by:** a model tester of failover.
- **Symptom:** The credits stayed pending while all groups were paired.
- **Cause:** Up to 64 nodes, the route of a message had only its destination.
- **Fix:** It continues with the next node of the sender's rack, and then of the destination's. So a failed uplink of either end is passed too.
- **Cost:** Messages for a dead node make up to two needless hops.
- **Tests:** `credits_pass_through_another_node_if_the_link_between_their_leaders_is_cut`, and the reproduction.
