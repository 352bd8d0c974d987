# A superseded pair served although its metadata had the later generation

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** Two wrongly attested members acknowledged a write with two copies in generation 1, which was then lost.
- **Cause:** A later generation in the metadata made only a solo leader read its register. The first fix of this pass stopped only
  leaders that had seen no register in their store.
- **Fix:** Every leader below the recorded generation stops. That is the existing stop for a later generation. The model has no
  metadata, so the trigger is not model-checked.
- **Tests:** `leader_stops_for_a_later_recorded_generation_until_a_recovery_keeps_it`, and the scripts `superseded_pair_keeps_serving` and
  `rebuild_revives_superseded_pair`.
- **Cost:** A group that was resumed while every node with the later generation was down stops when one of them returns, and needs
  a recovery.
