# Uncommitted entries made the manifest too large for a trim to free anything

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A former leader whose disk another program had filled stayed `disk full` with 400 MiB of trimmed files.
- **Cause:** The reserve file grew only after the manifest. A checkpoint counted an unapplied entry twice, although two
  manifests have two copies each, and gave no credit for a manifest that shrinks. A compaction left the space of two manifests,
  and each of its steps waited 4 s for the rate limit of such a manifest.
- **Fix:** A checkpoint waits for the reserve file to grow. The growth is signed and counted in full, and a compaction leaves
  the space of one manifest. The rate limit does not apply to the last of the space: with it, the reproduction still timed out
  in 5 of 10 runs.
- **Remainder:** The reproduction still failed in 2 of 16 runs, each with a manifest larger than the reserve file. A second
  checkpoint that started before the large manifest was written sized the file by the small one, and so shortened it again. The
  size now follows the entries of all released checkpoints. A checkpoint with a large growth also waits if the file cannot grow.
- **Tests:** `tests/storage/space_for_manifests.rs`, and the reproduction `uncommitted_tail_blocks_trim`.
- **Cost:** Such a checkpoint starts at least 250 ms later.
