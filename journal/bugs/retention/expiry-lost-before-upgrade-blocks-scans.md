# Open: an expiry that was lost before `finalize-upgrade` blocks scans

- **Found by:** The model that fixed this for format version 4 in pass 2.
- **Symptom:** A lost range has offset 0 and a producer's expiry. Scans fail with `DATA_DAMAGED` unless they set `allow_lost_keys`.
- **No fix:** At version 3, such a row is a hash with the version of offset 0. In one execution the range held a record without a key
  and the expiries of P and Q. In the other it held a record of key k, and an expiry that names P twice, which the format allows. Both leave
  two such hashes and two counted expiries. A scan that succeeds would omit k in the second.
- **Test:** `expiry_that_was_lost_at_format_version_3_blocks_no_scan`, which is expected to fail.
