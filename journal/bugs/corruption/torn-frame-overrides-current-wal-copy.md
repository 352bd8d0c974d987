# A sector of a torn frame overrode the current copy of a WAL sector

- **Found by:** A model tester of the second copy of the WAL. No release had the bug.
- **Symptom:** A power loss tore a frame, and the disk later lost one copy of a sector that was written to the same position. The replica dropped an acknowledged record and became old, although the other copy was complete.
- **Cause:** The version of a sector is its file number and its used bytes. A start rewrote only the pages of the last accepted frame, so the torn frame's sectors kept a version as high as that of any later write.
- **Fix:** Before it writes to a file of an earlier process, a node durably erases the sectors with that file's number behind the last accepted frame. The format is unchanged.
- **Cost:** After a torn write, the start takes one more write of that size, and a flush.
- **Tests:** `lost_write_of_one_copy_costs_no_entry_where_a_torn_frame_was`, and the reproduction of this name.
