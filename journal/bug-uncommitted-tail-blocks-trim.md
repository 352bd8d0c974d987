# Uncommitted entries made the manifest too large for a trim to free anything

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A former leader whose disk another program had filled stayed `disk full` with 400 MiB of trimmed files.
- **Cause:** A checkpoint counted an unapplied entry twice, although two manifests have two copies each, and gave no credit for
  a manifest that shrinks. A compaction also left the space of two manifests.
- **Fix:** The growth is signed and counted in full, and a compaction leaves the space of one manifest. The reserve file still
  grows only after the manifest, so a disk that is filled just in between can stay full.
- **Tests:** `tests/storage/space_for_manifests.rs`, and the reproduction `uncommitted_tail_blocks_trim`.
