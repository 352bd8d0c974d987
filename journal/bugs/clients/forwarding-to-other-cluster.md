# A node forwarded calls to another cluster at a dead member's address

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A second cluster got the client address of a killed node. A payment to a surviving node was acknowledged, and was
  only in the second cluster.
- **Cause:** Only peer links compared the cluster ID. A forwarding link trusted the address.
- **Fix:** The response headers of `Batch` name the cluster and the node, and the link sends no call before it has compared them.
  If they are absent, as with 0.3.0, it calls `GetNodeInfo` on the same connection. A request header was rejected as the fix,
  because an older receiver would ignore it. An error has no `leader_address` at which this node's link has met another node. A
  generated client that itself dials a reassigned address is protected only by one CA per cluster.
- **Tests:** `node_forwards_only_within_its_cluster` and `error_has_no_leader_address_of_another_cluster`, which both failed
  before. The scripts `forwarding_to_other_cluster` and `node_forwards_to_other_cluster`.
- **Cost:** One response header, and one more round trip per connection to a node of an older release.
