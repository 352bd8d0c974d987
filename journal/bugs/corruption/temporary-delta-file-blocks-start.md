# A temporary file blocked the start without a manifest

- **Found by:** A model tester of storage.
- **Symptom:** After a crash and a lost manifest, the node exited with "contains metadata-delta.tmp but no file named node".
- **Cause:** The renaming of orphans skipped seven temporary names, but the check for an empty directory accepted only two.
- **Fix:** Both use one function.
- **Cost:** None.
- **Tests:** `temporary_file_of_a_crash_does_not_block_the_start_without_a_manifest`, and the reproduction
  `temporary_delta_file_blocks_start`.
