# A snapshot erased the damage that was found during its transfer

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The group became `paired` with a corrupt copy, and no repair ran.
- **Cause:** A snapshot that continues the log starts from a copy of the layout. A read error marked only the live layout, which
  the installation replaced.
- **Fix:** A read error marks the staged layout too, or resets its key index. A fill discards a staged snapshot that has damaged
  segments.
- **Tests:** `snapshot_keeps_the_damage_that_was_found_during_its_state_sync`, and the reproduction `snapshot_forgets_damage`.
