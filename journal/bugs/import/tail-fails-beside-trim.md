# `read`, `tail` and `export` failed beside frequent trims

- **Found by:** Model testers of passes 2 and 3.
- **Symptom:** Without `--from`, 25 to 55% of the runs got `OFFSET_OUT_OF_RANGE`.
- **Cause:** A trim passed the first offset between its query and the read. The same could fail `Client::get_offset_range`.
- **Fix:** The commands start again until their first output, for up to `--timeout`, and `export` holds back its first 1 MiB. After
  that it must fail: a trim may have dropped the tombstone of a key that it has written. `get_offset_range` falls back to a scan.
- **Test:** `trims_to_the_end_of_the_log_fail_no_run`, and the script of this name.
