# A node with a new peer address does not revoke a restored former identity

- **Found by:** a model tester of pass 3.
- **Symptom:** After a rebuild and the restore of an earlier backup, a fenced node became a second solo leader.
- **Cause:** The fix of `mistyped_copy_revokes_original_store` takes a moved node for a copy of the site.
- **Fix:** A node takes itself for a copy only if no listed node has kept its peer address and this process has never found its own metadata
  in the store, or if it has seen another process write its record there. A node without a record under the identity acts if the metadata lists
  that identity as revoked. With only that, 7 of 20 runs still failed, because a node without a solo leader waited up to 15 s for its next poll.
  So a call on its record that finds no identity starts a poll.
- **Tests:** The script, the tests in `former_identity.rs`, and `node_polls_the_metadata_as_soon_as_the_store_lacks_its_identity`.
- **Cost:** A rebuilt copy of only some nodes, with the original's witness endpoints, can revoke that store while no node writes to it, unless
  it has seen its own original write. The original then needs `rebuild-store`. On a revoked store, a node polls after each call on its record.
- **Remainder:** If every address has changed and every node has restarted since the restore, a node sees what a copied site sees, and revokes
  nothing. That is left in the [window of a restored store](../rollback/restored-store-elects-fenced-replica.md).
