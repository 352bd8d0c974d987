# A generation repeated if a recovery kept a disk that an earlier one had not retired

- **Found by:** Model testers of pass 3, in the fix of `restored-store-repeats-generation.md`.
- **Symptom:** The store was restored undetected, and the next recovery kept a disk that had been attested as stopped
  (`attested_node_repeats_generation`) or replaced (`replaced_disk_repeats_generation`). Two histories had generation 2.
- **Cause:** An intact log that was not retired counted as proof that no recovery had happened, so the generation was only incremented.
- **Fix:** That rule is removed. Every recovery uses the command's Unix time in milliseconds.
- **Tests:** `generation_is_the_time_for_every_kept_replica`, and both scripts. Tests that expected generation 2 now expect the one
  that the command has printed. `earlier_release_serves_time_generation` runs nodes and clients of earlier releases in such a generation.
- **Cost:** Every new generation has 13 digits, and `--dry-run` prints another than the real run.
