# A cached generation stopped the only pair after a recovery from a backup

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** The group was recovered into generation 2. Nodes without a replica returned with generation 3 cached, both replicas
  stopped for good, and `recover` offered only an empty log. 0.3.0 kept serving.
- **Cause:** Since `bc665db`, a leader below the recorded generation became superseded, although no log of that generation need exist.
- **Fix:** Such a leader still stops, because a superseded pair would silently lose writes with two copies. But the stop is no
  hard state, and a recovery can keep the log. A recovery after a rebuild also [exceeds every lost generation](generation-repeats.md),
  so the pair of this case does not stop at all.
- **Tests:** `leader_stops_for_a_later_recorded_generation_until_a_recovery_keeps_it`, `replica_that_only_the_metadata_has_stopped_is_kept`,
  the model's action `FindLostGeneration` in two scenarios and in the walks, and the script of this name.
