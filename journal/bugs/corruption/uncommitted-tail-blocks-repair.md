# A former leader with uncommitted entries never salvaged

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Two replicas with one corrupt block each stayed `catching_up`.
- **Cause:** A download that was compacted for later entries counted as a refusal only if those lay beyond the whole log.
  Uncommitted entries reached that far, but were never applied.
- **Fix:** It is compared with the applied index.
- **Tests:** `uncommitted_entries_of_a_former_leader_do_not_block_its_salvage`, and the reproduction
  `uncommitted_tail_blocks_repair`.
