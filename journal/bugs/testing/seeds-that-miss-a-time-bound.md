# Seeds that miss a time bound of the simulator

- **Found by:** The simulator, at 55757431. None of these seeds loses data or answers wrongly. No bound was changed.
- **Fix:** Open. Ending [the steps that never ended](../disk_space/catch-up-steps-never-end-under-load.md) did not shorten those of a small follower.
- **Test:** `small_followers_catch_up_in_steps_within_the_bound_of_the_simulator`, which is expected to fail. Any change of the shard can move its seeds.

| Seeds | Cause | With a longer bound |
|---|---|---|
| `--histories` 4000381, `--transfers` 4006451 and 4006930 | A small follower catches up in steps behind a holding cursor. Each waits for a fence, a trim, a checkpoint and a compaction. | They pair within twice the bound. |
| `--backup` 3102394, 4006322 and 4006864 | The same | They pair within eight times the bound. |
| `--backup` 4004708 | Its groups paired just before the bound, and the run ended during a handover. It passes since, probably by chance. | |
| `--transfers` 10594 | Steps at first. Then the manifest (24 KiB) exceeds `min_free_disk_bytes` (16 KiB), so the spare bytes are positive while no checkpoint has space for two manifests. The default is 256 MiB. | It does not pair. |
| `--histories` 3100729, only at beed5f8e | Its manifest is as large as `min_free_disk_bytes` too. A checkpoint lacks the space for two, and frees too little of the WAL to get that of the reserve file. | Not tried |
| `--consumers` 3100571 | [Unflushed writes exceed the reserve file](../disk_space/unflushed-appends-exceed-reserve.md). | It does not pair. |
| `--backup` 4007970 | Retention advances each second, probably behind the cursor of a backup that is catching up. The check of deletions waits only 12 s. | Not tried |

The simulator enlarges a disk that is below its estimate of the bytes that no trim frees, so an estimate that is too high could hide such bugs. After a trim of everything in 60 seeds with transfers,
332 replicas had a median of 45% of their estimate. Those with at least 8 open holds had 59%, and the larger ones 59% with a long idempotency window and 56% without. So the terms for holds, timers and keys
are no more generous than the rest. The slack comes from the half that is allowed for replaced records, and from one segment.
