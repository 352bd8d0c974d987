# Orphaned files were deleted beside a lost range if the refill did not fit

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** On a disk that was more than half full, the only intact copy was deleted 9 s after the status had listed the
  range.
- **Cause:** [The first fix](bug-orphans-deleted-beside-lost-range.md) checked the lost ranges of the node's own replica, which
  was still empty.
- **Fix:** The node also remembers the groups whose latest offer had lost ranges, until it installs a snapshot or restarts.
- **Tests:** The reproduction `orphans_deleted_on_half_full_disk`.
- **Cost:** Such a group stays on one copy until it moves, or the operator restores or deletes the files.
