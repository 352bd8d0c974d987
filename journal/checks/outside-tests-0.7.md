# Tests of 0.7.0 from outside

A model that wrote none of the code ran real processes on one machine, whose load average was 50 to 140 on 32 cores. So these runs judge safety and liveness, and no speed.

## Restored tests

These are the rows of [the review](review-of-changed-tests-0.7.md).

| Test | Now |
|---|---|
| `lose_rack_while_node_is_down` | A new test has the earlier schedule, and requires a complete repair and conserved money. |
| `drain_of_the_only_intact_copy_loses_nothing` | The wait is needed, because `finish` waits only for moves that have started, and this one follows a repair. It is now 5 s instead of 15. |
| The WAL tests of versions 4 and 5 | `corrupt_or_zeroed_end_of_a_wal_with_one_copy_loses_nothing_or_makes_the_migrated_disk_old` |
| `scripts/tail-faults` | The episode `holder_loss` wipes, restores, corrupts and clones a holder. T9 still has no reproduction on real processes. |
| The control of `rack_loss_reverses_credit_of_pair_in_one_rack.py` | It requires 101. |
| `last_node_resynchronizes_as_early_as_the_first`, `Fixture::finalize_upgrade`, the spread of remote holders, the empty node of format 5 | As the review proposes |
| `follower_without_space_waits_for_neither_...` | It requires the pairing again, within `max_rejoin_delay` of the catch-up. |
| The simulated hang of a node | Four bounds apply to every seed again. The stall keeps its median of 180 ms and its maximum of 230. |
| `schedules_are_valid_repeatable_and_use_every_kind` | 15% of the schedules limit the rack link. The other draws of each seed are unchanged. |
| The hold checker of `twinlog bench` | **Not restored.** Its history does not say whether the clocks are equal. The history checker compares each timestamp and deadline with the one real clock. |
| A grant of `id` ends the refusal of `migrate` | **Not restored.** It needs a new fixture from release 0.5. |
