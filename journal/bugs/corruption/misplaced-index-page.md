# A valid index page at a wrong position passed every check

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a misdirected write, 98 keys were absent, an `add` committed a wrong balance, and a compaction deleted
  their records.
- **Cause:** The checksum of a page or summary covers only its own bytes.
- **Fix:** Lookups, merges, salvages and the scrub compare the last hash of each page with the page index, and check the order
  of pages. A summary is compared with the last page of its partition when it is loaded. A stale page of a deleted run with the
  same last key at the same position passes those checks. The [seeded checksums](misplaced-small-key-run.md) of format version 4
  detect it.
- **Tests:** `lookup_detects_a_misplaced_page_or_summary`, `scrub_and_merge_detect_a_misplaced_page`, and the reproduction
  `misplaced_index_page`.
- **Cost:** Loading a filter reads one more page for each MiB of index. With no memory even for page indexes, a lookup in a test
  takes 2.2 reads instead of fewer than 2.
