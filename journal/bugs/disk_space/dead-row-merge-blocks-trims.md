# A merge that did not fit kept another group's trim from freeing anything

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Both nodes refused appends for good, and wrote their free space down to 0 every 2 s.
- **Cause:** The merge of dead rows ignored the free space, and its failure discarded every task of its batch.
- **Fix:** That merge waits until its live rows fit. The largest task of a failed batch runs alone until it succeeds.
- **Tests:** `key_index_that_does_not_fit_twice_blocks_no_trim_of_another_group`, and the reproduction
  `dead_row_merge_blocks_trims`.
