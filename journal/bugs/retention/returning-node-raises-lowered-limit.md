# A node that missed a lowered limit and a rebuild raised that limit

- **Found by:** A known cost of [an earlier fix](../recovery/rebuild-store-reverts-metadata.md).
- **Symptom:** The cluster kept more records than the operator had set.
- **Cause:** Two executions left the same metadata. In the first, the limit is raised at version 5 and lowered at version 8, which node N
  misses. In the second, it is lowered at version 8, node M stops, the store is restored to version 4 undetected, and the limit is raised
  at version 5, which N caches. Both end with a rebuild from M, and in the second the lower limit would delete records.
- **Fix:** From format version 5 on, each edit of a limit has a random ID ([design](../../cluster/metadata-merge.md)).
- **Tests:** `lowered_limit_stays_after_a_rebuild_unless_a_restored_store_has_repeated_the_raise`, and the script of this name.
