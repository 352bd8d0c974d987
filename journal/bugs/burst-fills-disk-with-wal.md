# A burst of appends made a disk with 30% of data refuse appends

- **Found by:** CI, in `trim_frees_disks_that_another_program_filled_while_the_nodes_were_down`. It then failed 9 of 24 runs, 12 at a time. No release had the bug.
- **Symptom:** 120 MiB of appends within about 1 s got `DISK_FULL` on disks of 400 MiB, for 3 to 100 ms.
- **Cause:** Format version 6 writes each WAL page twice, and checkpoints and manifests were paced until the disk was full.
- **Fix:** Once the WAL files that wait for a checkpoint exceed both the usable space and `min_free_disk_bytes`, checkpoints run at the rate of a full disk, and their manifest follows at once.
  None of 72 runs then failed, 18 at a time.
- **Failed attempts:** Deleting unused WAL files earlier left 7 of 36 runs failing. Counting all WAL files, which a checkpoint cannot free, passed that test, but left a WAL
  4 KiB above the limit of `trim_makes_room_on_a_full_disk`. With small new files as well, seed 5 of `follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers`
  did not pair within 7 s. That is not diagnosed, so the wait may also be possible with today's code.
  Without the floor of `min_free_disk_bytes`, the first of those two tests passed once on a busy machine and then failed 200 of 200 runs. Its result [depends on the boot ID](storage-tests-share-boot-ids.md), so it says little about these variants.
- **Cost:** In that state, checkpoints compete with flushes. This is not measured. A burst that outruns the checkpoints can still be refused.
- **Test:** That test, unchanged. It fails only in some runs without the fix.
