# Orphaned files were deleted beside a lost range if the refill did not fit

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** On a disk that was more than half full, the only intact copy was deleted 9 s after the status had listed the
  range.
- **Cause:** [The first fix](../corruption/orphans-deleted-beside-lost-range.md) checked the lost ranges of the node's own replica, which
  was still empty.
- **Fix:** The node also remembers the lost ranges of each latest offer, until it installs a snapshot or restarts.
- **Tests:** `orphaned_file_stays_only_if_it_has_a_lost_entry`, and the reproduction `orphans_deleted_on_half_full_disk`.
