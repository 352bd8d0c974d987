# A rebuild from an outdated cache reverted edits of nodes and placement

- **Found by:** A lead of pass 1, reproduced in pass 3.
- **Symptom:** Only a node that had missed `add-node` answered `rebuild-store`. The added node then left every cache.
- **Cause:** Rebuilt metadata is newer than every cache by design.
- **Fix:** It names the version that it was built from. A returning node with a later one writes its nodes and groups to the store,
  as if it had answered.
- **Tests:** `newer_cache_restores_its_placement_unless_the_rebuilt_one_was_changed_or_has_other_addresses`, and the script of this name.
- **Cost:** A field of the metadata at format version 4.
- **Remains at format version 4** after an edit of nodes or placement, or a forced recovery, that follows the rebuild (`edited_rebuild_reverts_added_node`),
  and for a changed address. No record is lost, and the command names the silent nodes.
  - A node with a later version at another address has either moved, or is a staging copy with the original's store settings. Its
    disk and the store have the same bytes in both executions, and the copy must not take the original's place.
  - Two histories of edits can conflict, so the later one is kept. A merge would need their common version, which nobody stores.

## A merge without the common version (pass 4, designed and not built)

A node that only the cache lists was either added by a lost edit, or removed after the rebuild. Only the source's checksum tells
which, and it covers nodes and groups together. It can confirm a guess: if the stored nodes with the cached groups have that
checksum, each history changed one of the two fields, and they can be merged. That would pass the script, which adds its node
with `--no-rebalance`. It was rejected for two reasons:

- A plain `add-node` changes both fields, so the usual case would remain.
- It adds a wrong answer. Cache M has added a node, and the newer cache N has removed it and moved a group. After an edit of the
  groups, M can be merged and N cannot, so the removed node would be listed again. Today neither is restored.

Format version 5 fixes it with [a version for each node and group](../../cluster/metadata-merge.md). The test is `lost_edits_are_merged_with_edits_of_other_items`.
