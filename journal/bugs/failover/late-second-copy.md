# Five simulator seeds of 0.4.0 did not pair in time

Each was run at its commit with a longer bound. A candidate fix was switched on at the end of the faults, so that the schedule up to there stayed the same.
Times are simulated seconds from then until every group was paired.

| Seed, commit | Bound | Before | After | Cause |
|---|---|---|---|---|
| 6032707, `9e339d3` | 30 | 41.4 | 15.4 | 1 |
| 10006946, `8aa1ea6f` | 30 | 66.1 | 21.0 | 1 |
| 12057464, `5e49ce39` | 36 | 53.2 | 17.4 | 2 |
| 12059971, `5e49ce39` | 15 | 15.5 | 8.4 | 3 |
| 8401989, `cf662f09` | 15 | over 15 | 6.0 | [Fixed in 0.4.0](../corruption/ended-read-errors-postpone-salvage.md). That commit was applied for the whole run. |

1. **A low limit on transfers paced local rewrites.** Repairs, and all rewrites of a node with a fragmented key index, use the I/O class of transfers to go faster.
   With 128 KiB/s that slowed a salvage, and the compaction before a snapshot. They now use that class only if its rate is the higher one.
   Test: `limit_on_transfers_does_not_slow_a_salvage`, which took 9.5 to 14.6 s.
2. **Two followers without space took turns.** A transfer stops the leader's compaction, and each started in the pause after the other's failure. So a trim never made the snapshot fit.
   That pause now holds for the whole group while a compaction is due. Test: `leader_compacts_between_the_failing_transfers_to_two_followers`, from up to 38 s to 6 s.
   Letting every transfer wait for a due compaction gave 14.0 s. It was rejected, because by default compaction is 16 times slower than a transfer.
3. **The source of a fill was presumed to lack its own entries** for 6 s, because it had once asked for them. Test: `source_of_a_fill_is_not_presumed_to_lack_its_entries`.

## A wrong test

`retention_gives_a_damaged_only_copy_a_second_one` flips a bit in the only copy, and required every key to be readable. In 2 of 600 seeds the bit destroys a key's latest record,
and `DATA_DAMAGED` is the documented answer. After exactly that failure, the test now overwrites the lost keys and repeats all final checks.
