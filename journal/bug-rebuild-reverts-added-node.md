# A rebuild from an outdated cache reverted edits of nodes and placement

- **Found by:** A lead of pass 1, reproduced in pass 3.
- **Symptom:** Only a node that had missed `add-node` answered `rebuild-store`. The added node then left every cache.
- **Cause:** Rebuilt metadata is newer than every cache by design.
- **Fix:** It names the version that it was built from. A returning node with a later one writes its nodes and groups to the store,
  as if it had answered.
- **Tests:** `newer_cache_restores_its_placement_unless_the_rebuilt_one_was_changed_or_has_other_addresses`, and the script of this name.
- **Cost:** A field of the metadata at format version 4.
- **Remains** after an edit of nodes or placement, or a forced recovery, that follows the rebuild (`edited_rebuild_reverts_added_node`,
  expected to fail), and for a changed address. No record is lost, and the command names the silent nodes.
  - A node with a later version at another address has either moved, or is a staging copy with the original's store settings. Its
    disk and the store have the same bytes in both executions, and the copy must not take the original's place.
  - Two histories of edits can conflict, so the later one is kept. A merge would need their common version, which nobody stores.
