# An old lost range kept the orphaned files for good

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** On a disk that was more than half full, the other groups never got their second copy. This regression was in no
  release.
- **Cause:** [The first fix](bug-orphans-deleted-beside-lost-range.md) kept the files beside any lost range.
- **Fix:** The node searches the files for intact commands with the index and epoch of a lost entry. Without a match it deletes
  all. With one it keeps all, or, if space is short, all but the data files without a match. The age of a range cannot decide
  that, because it may have been lost while the node was down.
- **Tests:** `orphaned_file_stays_only_if_it_has_a_lost_entry`, and the reproduction `old_lost_range_keeps_orphans`.
- **Cost:** Beside a lost range, the files are read once before their deletion.
- **Still open:** In one run of CI, the deletion was logged, 195 MiB of files stayed, and the group was not paired after 90 s.
  3 of 8 further runs failed too. The cause is not traced, so the reproduction is an expected failure.
