# One unreadable sector kept a node from starting

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The node exited with an I/O error that named no file, although the sector had a second copy or held nothing.
- **Cause:** The read of the header of `manifest` or `node` returned its error before the second copy was tried, and each WAL
  file was read in one call.
- **Fix:** The second copy is used. A WAL file is read again page by page, and pages that provably hold no needed write are
  ignored. For any other page the node still exits, with the file and the position: treating it as corrupt would let a transient
  error make a lone survivor old.
- **Tests:** `node_starts_with_a_bad_sector_that_holds_nothing_unique`,
  `unreadable_wal_page_with_writes_fails_the_start_and_changes_nothing`, and the reproduction `bad_sector_prevents_start`.
