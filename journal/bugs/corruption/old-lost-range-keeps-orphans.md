# An old lost range kept the orphaned files for good

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** On a disk that was more than half full, the other groups never got their second copy. This regression was in no
  release.
- **Cause:** [The first fix](orphans-deleted-beside-lost-range.md) kept the files beside any lost range.
- **Fix:** The node searches the files for intact commands with the index and epoch of a lost entry. Without a match it deletes
  all. With one it keeps all, or, if space is short, all but the data files without a match. The age of a range cannot decide
  that, because it may have been lost while the node was down.
- **Tests:** `orphaned_file_stays_only_if_it_has_a_lost_entry`, and the reproduction `old_lost_range_keeps_orphans`.
- **Cost:** Beside a lost range, the files are read once before their deletion.
- **Second cause, fixed in pass 2:** In 3 of 8 runs 195 MiB still stayed. In five traced runs the search matched one data file and
  one WAL file, and so all WAL files and the reserve file stayed too. If space is short, those now go unless they have a match. A
  command without a record, an idempotency key or an expiry is no match. The test is
  `kept_orphaned_file_outlasts_its_group_and_keeps_no_large_file_on_a_full_disk`.
