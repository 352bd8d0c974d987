# A repair was reported before it was durable

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The status said `paired` and `safe to stop`. A crash of the repaired node then undid the repair, after the other
  disk had been wiped.
- **Cause:** The repair changed the layout in memory, and the status read only that. The manifest followed up to 250 ms later.
- **Fix:** Manifests are numbered. A replica counts as damaged until the first manifest that was created after its repair,
  salvage or fill is durable.
- **Tests:** `replica_is_damaged_until_its_repair_is_durable`, and the reproduction `repair_reported_before_durable`.
- **Cost:** A repaired group is `paired` one manifest later.
