# A burst of appends made a disk with 30% of data refuse appends

- **Found by:** CI, in `trim_frees_disks_that_another_program_filled_while_the_nodes_were_down`. It then failed 9 of 24 runs, 12 at a time. No release had the bug.
- **Symptom:** 120 MiB of appends within about 1 s got `DISK_FULL` on disks of 400 MiB, for 3 to 100 ms.
- **Cause:** Format version 6 writes each WAL page twice. The node kept unused WAL files for reuse, and paced checkpoints and manifests, until the disk was full.
- **Fix:** Once the WAL is larger than the usable space, unused files are deleted, new ones are small, checkpoints run at the rate of a full disk, and their manifest follows at once.
  The deletion alone left 7 of 36 runs failing. With the checkpoints and manifests, none of 132 failed.
  Without the small files, `trim_makes_room_on_a_full_disk` found a WAL of 40 KiB, which exceeds its limit.
- **Cost:** In that state, WAL files are created instead of reused, and checkpoints compete with flushes. This is not measured. A burst that outruns the checkpoints can still be refused.
- **Test:** That test, unchanged. It fails only in some runs without the fix.
