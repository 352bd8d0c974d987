# A lost range blocked every base and every `--once`

- **Found by** a model tester of the operator's tools, with `lost_range_blocks_bases_and_single_runs.py`.
- **Symptom.** After both copies had lost records that the backup had, each single run failed with `DATA_DAMAGED`.
- **Cause.** A periodic base stayed pending after the error, and a single run waits for all pending bases.
- **Fix.** A periodic base that meets lost records is dropped, and tried again after the next interval. It succeeds once the range is trimmed and its keys are written again.
- **Cost.** Until then `prune` keeps the files of the group's partition.
- **Test.** `periodic_base_with_lost_records_does_not_block_a_single_run`.
