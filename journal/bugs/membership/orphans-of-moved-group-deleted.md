# Orphaned files were deleted without a search for the lost records of a group that had moved away

- **Found by:** The model that fixed [the earlier case](../corruption/orphans-deleted-after-move.md) in pass 2. It was repeated in the simulator in pass 3.
- **Symptom:** A node returned without its manifest after its group had moved. It deleted the only copy of that group's lost records.
- **Cause:** It knew only the lost ranges of the groups that were placed on it.
- **Fix:** It asks the leader of every other group (`LossQuery`), and waits until each is paired without damage. The query for a
  removal would have needed no new message, but makes the asker a source, whose refusals count toward a salvage.
- **Test:** `orphaned_files_stay_while_a_group_that_has_moved_away_may_need_them`.
- **Cost:** Two items in the frames of format version 4, and links to all nodes while the queries run. An unavailable or damaged
  group anywhere keeps the files. An entry does not name its group, so a lost range can also keep a file of another group. Before
  version 4, the files stay until space is short, and are then deleted without that search.
