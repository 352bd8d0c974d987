# A long-lived client used a recreated cluster, or the wrong node at a reassigned address

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a cluster was created again with 16 groups instead of 4, an old client's 20 deposits went to the wrong
  groups. After a new node got a moved node's address, an old client never reached the moved node.
- **Cause:** That of [client-writes-to-other-cluster.md](client-writes-to-other-cluster.md).
- **Fix:** The same check, which covers the node ID too. A client belongs to one cluster for its lifetime, because its offsets and
  producers mean nothing in another. Its calls to a recreated cluster time out as not applied, with both cluster IDs in the
  message.
- **Tests:** `recreated_cluster_without_identity_headers_gets_no_call`, and the scripts `recreated_cluster_old_ranges` and
  `client_keeps_reassigned_address`.
