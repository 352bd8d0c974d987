# A rebuild from an outdated cache brought a removed retention limit back

- **Found by:** A model tester of pass 1.
- **Symptom:** Only a node that had missed the edit answered `rebuild-store`. The other node then adopted the old limit, and 20 of
  24 records were deleted.
- **Cause:** Rebuilt metadata is newer than every cache by design.
- **Fix:** Before a node adopts another store identity with lower limits than its own, it writes the higher ones to the store.
  Refusing a rebuild while any node is silent was rejected, because it would block failovers after a dead node.
- **Tests:** `node_restores_a_limit_that_a_rebuild_from_an_outdated_cache_has_lowered`, and the script of this name.
- **Cost:** A node that has missed both a lowered limit and a rebuild raises that limit again, and logs it. For other edits, see
  `rebuild-reverts-added-node.md`.
