# A held append gets GENERATION_MISMATCH after its producer was replaced (open)

- **Found by:** A model tester of pass 1, in a fix of that pass.
- **Symptom:** An append with `min_copies = 2` and no `generation` waited while its client made 8,192 more. After a forced
  recovery it failed with an unknown outcome instead of being sent again.
- **Cause:** When the client replaces a blocked producer, the held call keeps its generation.
- **Fix:** None yet. A retry in the new generation could be logged after a later call of the new producer, which would break the
  client's order. A fix must hold that producer's calls after a change of generation until the retry is logged.
- **Tests:** The script `held_append_gets_generation_mismatch`, an expected failure.
