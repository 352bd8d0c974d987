# Orphaned files were deleted although they had the only intact copy of a record

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A node without its manifest was refilled by a leader with a corrupt block. It deleted its former files 8 s after
  the status had listed the lost offsets.
- **Cause:** The deletion required only that each group has a leader.
- **Fix:** Each placed replica must be refilled, and have no damage. [Files with lost entries](old-lost-range-keeps-orphans.md) stay.
  If the disk has no space for the refill,
  a leader without known damage still suffices, since the files would otherwise keep the groups on one copy for good. Groups
  that have moved away are not checked.
- **Tests:** The reproduction `orphans_deleted_beside_lost_range`.
- **Cost:** The files take their space until the refill ends, or as long as a range is lost.
