# `rebuild-store` could not replace a register of an earlier generation

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** On a backup from before a forced recovery, the group stayed unavailable.
- **Cause:** The remaining register had to have the same generation.
- **Fix:** An earlier generation shows an old store and not an old disk, so it is replaced.
- **Tests:** `remaining_register_refuses_logs_that_lack_its_fence_and_is_kept_if_it_is_of_the_new_store`, and the script of this
  name.
