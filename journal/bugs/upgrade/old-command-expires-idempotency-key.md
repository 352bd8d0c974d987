# A command of 0.1.0 made a migrated cluster forget idempotency keys

- **Found by:** Reading, and then reproduced on real processes: a window of 30 days became the default of 7.
- **Cause:** The old command writes back only the fields that it knows. It can read the head of a migrated cluster until the first
  write of a later release. 0.4.0 restored the window, and that code was removed with the
  support for running beside 0.1 to 0.3.
- **Fix:** `merge_metadata` restores an unset window. The only other field of such metadata that 0.1.0 lacks is the
  generations, which it already restored. It also raises the stored format version to the node's, which a rebuild from a cache from before
  `finalize-upgrade` had left at 4. The node's write locks the old command out.
- **Rejected:** Rewriting the head when a migrated node starts. The command can run while the nodes are stopped.
  Restoring the fields of versions 4 and 5 was written too, and is unreachable: nodes reject the old `rebuild-store` by its user agent.
- **Remains:** A node of 0.2.0 adopts such an edit before the migration.
- **Tests:** `old_cli_edits_migrated_metadata.py`, and three tests in `metadata/merge/tests.rs`.
