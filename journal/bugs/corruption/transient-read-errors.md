# Seconds of read errors deleted intact segments

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Reads failed with EIO for 15 s while an empty peer caught up. After 8 s the leader gave up all 4,000 records and
  deleted their files.
- **Cause:** EIO counted as corruption, so one failed read of a salvage gave up a block or a segment. A repair could also cut
  such a segment, which made it unreadable for good.
- **Fix:** A read error is corrupt, unreadable or transient. A salvage ends at an unreadable block, and is repeated every 10 s.
  After 30 such attempts it gives up a block that fails 8 more times, each between successful reads of another page. Never
  salvaging after EIO was rejected, because one bad sector would then keep a group on one copy.
- **Tests:** `tests/storage/read_errors.rs`, for which the simulated disk now returns EIO, and the reproduction
  `transient_read_errors`.
- **Cost:** An only copy with a bad sector gets its second copy five minutes later.
