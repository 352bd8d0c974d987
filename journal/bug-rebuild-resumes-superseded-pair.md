# `rebuild-store` resumed a pair of a superseded generation

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a recovery from a former replica and a lost store, the old pair served generation 1 again, although the
  metadata had generation 2.
- **Cause:** Any two log reports gave a register.
- **Fix:** The command requires the metadata's generation, and no later epoch on any replica. A pair that has not rebooted would
  have created its register by itself, so a leader below the recorded generation stops if it has seen no register in its store.
  That is the existing stop for a later generation, and the model has no metadata, so the trigger has only a unit test.
- **Tests:** `only_the_pair_of_the_best_log_and_of_the_recorded_generation_resumes`,
  `leader_without_a_register_stops_for_a_later_recorded_generation`, and the script of this name.
