# Overwritten values filled the disks, and no trim freed them

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** 30 values of 1 MiB that were overwritten beside 100,000 balances kept both nodes at `DISK_FULL`.
- **Cause:** Only a full pass drops superseded records that have outlived a trim, and it was triggered by their number, not
  their size.
- **Fix:** Growth by half in bytes triggers it too. A full disk starts one if anything was trimmed since the last. That pass
  yields to newly trimmed records, and takes the last of the space only after a trim.
- **Tests:** `overwritten_large_values_do_not_accumulate_beside_many_small_ones`,
  `full_disk_frees_large_retained_values_that_were_deleted`, and the reproduction `trim_keeps_disk_full`.
- **Cost:** A full disk rewrites its retained records once for each trim that does not free it.
