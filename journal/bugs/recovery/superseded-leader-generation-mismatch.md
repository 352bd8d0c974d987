# A replaced leader answers GENERATION_MISMATCH for the current generation

- **Found by:** a model tester of pass 2, by reading. A model tester of pass 3 reproduced it.
- **Symptom:** An attested node that still ran refused an append or a trim of generation 2 with "group 0 is in generation 1".
- **Cause:** That refusal needed no proof of leadership, unlike the one for a read.
- **Fix:** It waits for the proof (R8), which costs a round trip.
- **Test:** `replaced_leader_reports_no_mismatch_for_the_current_generation`, and the reproduction.
