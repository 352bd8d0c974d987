# Detached entries of a waiting group let a healthy group fill a small disk

- **Found by:** a model tester of pass 3.
- **Symptom:** A group with 50 MB behind a corrupt WAL record waits for a forced recovery, on a disk of 460 MiB. Another group fills that disk
  despite its retention, and goes to one copy.
- **Cause:** In the manifest and the reserve file, those entries would take eight times their size, so checkpoints wait
  (`detached-entries-block-trims.md`), and the WAL grows. The script failed before that change too.
- **Fix:** At format version 5, a job writes them to segments, where they take their size once. Until then the manifest names their WAL
  records, as for an [unwritten archive](unwritten-archive-blocks-trims.md). So no checkpoint waits.
- **Cost:** They have one copy on the disk instead of the manifest's two, and the scrub does not read it. A corrupt block costs only its entries.
- **Tests:** `detached_entries_stop_no_checkpoint_on_a_small_disk`, `later_corruption_of_detached_entries_costs_only_the_corrupt_ones`,
  and the reproduction of this name.
