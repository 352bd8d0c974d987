# A lost producer expiry counted as a lost key, so scans and exports failed for good

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After the loss of a log's first block, scans failed although every key had been written again.
- **Cause:** An expiry's row had the version of a record at offset 0, and nothing supersedes it.
- **Fix:** From format version 4, key runs mark the rows of expiries. The losses note that the record at offset 0 is obsolete if a
  salvage finds no unmarked row, or once that record's key is written. A first attempt compared the number of rows with the count
  of expired producers instead. One of 3,200 storage seeds then read a live key as absent, with a count that matched by accident.
- **Tests:** `lost_expiry_blocks_a_scan_only_beside_a_lost_key_at_offset_0`, and the reproduction
  `lost_producer_expiry_blocks_scans`.
- **Cost:** A row kind and a field of the losses. The rewrite of the key runs after `finalize-upgrade` marks the older expiries.
  One that was lost before that still blocks scans without `allow_lost_keys`: only its hash is left, which equally fits a key at
  offset 0.
