# A kept orphaned file was deleted when its group moved away

- **Found by:** A model tester of pass 1.
- **Symptom:** It held the only intact copy of a range that the status listed as lost.
- **Cause:** Each deletion took the lost ranges from the node's current logs and offers, which a move or a restart clears.
- **Fix:** A file with a match is renamed to `*.kept.orphan`, which only an operator deletes. Release 0.3.0 takes that name for an
  ordinary orphan.
- **Tests:** `kept_orphaned_file_outlasts_its_group_and_keeps_no_large_file_on_a_full_disk`, and the reproduction
  `orphans_deleted_after_move`.
- **Cost:** Such a file also stays after another replica has restored the range.
- **WAL files of format version 4:** Their sector checksums interrupt entries, so the search missed those that span sectors. It
  now reads a WAL file in both encodings (`orphaned_wal_file_is_kept_for_a_lost_entry_that_spans_sectors`).
