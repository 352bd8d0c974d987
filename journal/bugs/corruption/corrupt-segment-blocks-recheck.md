# A corrupt segment keeps intact ones marked as damaged after an outage of the disk

- **Found by:** the simulation seed 7009651 at `852f9453`.
- **Symptom:** A solo leader sent no snapshot for 43 s.
- **Cause:** Read errors of 2 s marked 319 segments, of which two were corrupt. Each recheck ended at a corrupt one, so 232 stayed marked. Their
  salvage took 27 s, and a second one was needed.
- **Fix:** Only an I/O error ends a recheck. The seed passes with that change.
- **Test:** `corrupt_segments_do_not_keep_the_others_marked_after_an_outage`.
