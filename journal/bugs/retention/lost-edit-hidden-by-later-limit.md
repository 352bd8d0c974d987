# An edit of another limit hid a lost edit

- **Found by:** A model tester of pass 2, in a fix of that pass.
- **Symptom:** After a restore of the store and edits while all nodes were silent, they adopted a removed age limit, and deleted
  records.
- **Cause:** One version covered three limits. For the same reason, one node's restored limit hid another node's later one.
- **Fix:** Each limit has a version, and `finalize-upgrade` sets all three. A node restores a limit with that limit's own version.
  The versions also keep a removed node from raising limits after a rebuild, and any node from undoing an edit that follows it.
- **Tests:** `lost_edit_is_restored_beside_a_later_edit_of_another_limit`, `restored_limit_does_not_hide_a_later_lost_edit`,
  `lowered_limit_stays_against_a_removed_node_and_if_it_follows_the_rebuild`, and the script of this name.
- **Cost:** A field of the metadata at format version 4.
