# Uncommitted entries made the manifest too large for a trim to free anything

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A former leader whose disk another program had filled stayed `disk full` with 400 MiB of trimmed files.
- **Cause:** The reserve file grew only after the manifest. A checkpoint counted an unapplied entry twice, although two
  manifests have two copies each, and gave no credit for a manifest that shrinks. A compaction left the space of two manifests,
  and each of its steps waited 4 s for the rate limit of such a manifest.
- **Fix:** A checkpoint waits for the reserve file to grow. The growth is signed and counted in full, and a compaction leaves
  the space of one manifest. The rate limit does not apply to the last of the space: with it, the reproduction still timed out
  in 5 of 10 runs. A follower whose uncommitted entries alone keep its disk full still does not drop them, which 1 of 33,000
  simulation seeds showed with a disk of 241 KB.
- **Tests:** `tests/storage/space_for_manifests.rs`, and the reproduction `uncommitted_tail_blocks_trim`.
- **Cost:** Such a checkpoint starts at least 250 ms later.
- **Still open:** The reproduction failed in 2 of 30 runs after these changes, and those were not examined. A checkpoint
  does not wait for the reserve file if the free space holds its manifests but not the larger file too.
