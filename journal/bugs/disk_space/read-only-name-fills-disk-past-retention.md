# Commits of a cursor grew a group past its retention size

- **Found by:** A model tester of access lists and limits.
- **Symptom:** A `read-only` name that rewound its cursor 1.2 million times left 56 MB in a group with a limit of 1 MB.
- **Cause:** Only the trim of a record started a compaction, and these entries have no offset.
- **Fix:** Segments without records after the trim point are compacted once they add up to half a segment. A holding cursor keeps
  them, since a backup may need them. So such a group accepts 10,000 creations and rewinds of plain cursors between two records,
  and then answers `OVERLOADED`.
- **Cost:** None. Each rewind is still a line in the node's log, and counts toward the retention size.
- **Tests:** `retention_by_size_frees_the_commits_of_a_cursor`,
  `rewinds_beside_a_holding_cursor_are_bounded_until_the_next_record`, and the reproduction
  `read_only_name_fills_disk_past_retention`.
