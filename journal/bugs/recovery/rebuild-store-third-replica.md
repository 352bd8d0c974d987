# An outdated third replica kept `rebuild-store` from resuming a group

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The group stayed unavailable although both members ran.
- **Cause:** The command skipped a group unless it had exactly two log reports.
- **Fix:** It takes the best log and the peer that it names. Two outdated reports that name each other give no register while a
  better one exists.
- **Tests:** `only_the_pair_of_the_best_log_and_of_the_recorded_generation_resumes`, and the scripts
  `rebuild_store_third_replica`, `rebuild_store_with_third_replica` and `outdated_replica_blocks_rebuild`.
