# A source's read errors postponed a salvage after they had ended

- **Found by:** simulator seed 10049338 at `8aa1ea6f`.
- **Symptom:** A leader lost a data file while its follower had read errors, and the follower was then wiped. The group stayed on one copy for 30 s.
- **Cause:** Each `ChunkUnreadable` paused the salvage for 30 s, whatever that source answered later. No snapshot can be sent before the salvage.
- **Fix:** The pause ends once each such source has refused three further rounds without an I/O error. A silent source still gets the whole pause.
- **Test:** `source_whose_read_errors_have_ended_no_longer_postpones_the_salvage`.
