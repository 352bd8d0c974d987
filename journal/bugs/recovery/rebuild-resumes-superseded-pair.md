# `rebuild-store` resumed a pair of a superseded generation

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** After a recovery from a former replica and a lost store, the old pair served generation 1 again, although the
  metadata had generation 2.
- **Cause:** Any two log reports gave a register.
- **Fix:** The command requires the metadata's generation, and no later epoch on any replica. A pair that has not rebooted creates
  its register by itself, which [another fix](superseded-pair-keeps-serving.md) prevents.
- **Tests:** `only_the_pair_of_the_best_log_and_of_the_recorded_generation_resumes`, and the script of this name.
