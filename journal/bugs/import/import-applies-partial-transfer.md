# An import applied a part of a transfer whose line was missing

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Without the first or the middle line, the import exited with 0.
- **Cause:** Nothing told such a file from the output of `scan`, which has gaps by design.
- **Fix:** `export` writes `first_in_append` for each record of an append that has several. The import then refuses a missing
  start and any gap.
- **Test:** `export_that_lacks_any_line_of_its_first_append_is_refused` in `tests/api/imported_appends.rs`.
- **Cost:** The import of 0.3.0 refuses the new field. An export that `--from` starts inside an append needs
  `--allow-partial-appends`.
- **Older exports:** One of 0.3.0 that lacks a line of its first append equals a scan without its closing line, or 0.2.0's export of a trimmed log. Since 0.6.0 all three need
  `--allow-partial-appends` (`export_of_release_0_3_that_lacks_a_line_of_its_first_append_is_refused`). A file is searched for a closing line first, which costs one more read of it.
  A closing line explains only the gaps among its own `key_count` records (`scan_explains_no_gap_of_the_export_before_it`).
- **Open:** A pipe fails only at its end (`piped_export_of_release_0_3_that_lacks_a_line_appends_nothing`, expected to fail). Up to there it can equal a scan, which is imported as it arrives.
  The only fix is to store the whole rest of every piped scan before its first append.
