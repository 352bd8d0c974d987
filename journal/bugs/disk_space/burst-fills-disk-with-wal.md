# A burst of appends made a disk with 30% of data refuse appends

- **Found by:** CI, in `trim_frees_disks_that_another_program_filled_while_the_nodes_were_down`. It then failed 9 of 24 runs, 12 at a time. No release had the bug.
- **Symptom:** 120 MiB of appends within about 1 s got `DISK_FULL` on disks of 400 MiB, for 3 to 100 ms.
- **Cause:** Format version 6 writes each WAL page twice, and checkpoints and manifests were paced until the disk was full.
- **Fix:** Once the WAL files that wait for a checkpoint exceed the usable space, checkpoints run at the rate of a full disk, and their manifest follows at once.
  None of 72 runs then failed, 18 at a time.
- **Failed attempts:** Deleting unused WAL files earlier left 7 of 36 runs failing. Counting all WAL files, which a checkpoint cannot free, passed that test, but left a WAL
  4 KiB above the limit of `trim_makes_room_on_a_full_disk`. With small new files as well, seed 5 of `follower_without_space_waits_for_neither_maintenance_nor_the_pause_between_offers`
  did not pair within 7 s. That is not diagnosed, so the wait may also be possible with today's code.
  A floor of `min_free_disk_bytes` for that backlog served only [a wrong test](../testing/storage-tests-share-boot-ids.md). With the default of 256 MiB, a disk of 700 MiB was full first,
  and `outbox_blocks_trim_on_full_disk` failed in 2 of 7 runs of a release build. Without the floor it passed 6 of 6, but of a debug build, whose bursts are slower.
- **Cost:** In that state, checkpoints compete with flushes. This is not measured. A burst that outruns the checkpoints can still be refused.
- **Tests:** That test, unchanged, which fails only in some runs without the fix, and `checkpoint_is_not_paced_while_a_wal_below_min_free_disk_bytes_exceeds_the_usable_space`.
