# The tests that had been loosened before 0.6.0

Most had been changed after a failure. Each is restored, or the table says why it stays.

| Test | Now | Result |
|---|---|---|
| The simulator did not compile its restore, and its replay accepted later trims | It restores into a second cluster, and compares exactly | Found several bugs of snapshots |
| The checker of holds had no lower bound | No hold may expire over 50 ms early | Passes |
| The simulated operator deleted the backup's cursors on a full disk | The random seeds still do. `retention_frees_full_disks_beside_a_running_backup` does not. | [Found a deadlock](../bugs/retention/backup-cursor-blocks-catch-up.md) |
| Any trim excused an incomplete repair, which skipped the trial balance | The trim must take a record of the channel, or follow the loss. The trial balance must equal the remainder of those channels. | Passes. A first rule without the second case failed 3 of 1,500 seeds, in which no repair can know what a trim took. |
| `lost_rack` paired all groups first, and had no power loss | A second schedule has both, and a colocated pair loses power | Pass |
| The rack cut with transfers went from 6 to 18 groups, and from 4 seeds to 2 | Both forms | Pass |
| The takeover had 400 calls/s because it failed at 100 | Both rates | Pass |
| A takeover may make 4 register calls per group | Stays, because half of the groups need a vote. With `fail_over_to_one_rack = false` the limit is 3. | |
| `disks_that_fill_together_*` waited until every node was full | The original form | Passes |
| Any forgotten producer excused every `PRODUCER_EXPIRED` | The group must not know the producer, and the request must be that old or skip a sequence | Passes |
| A repeat of a solo entry needs no contact with the witness | Stays. It commits nothing, and the rule still requires a frame from a paired peer. | |
| `backup-continues-a-lost-history` survived | `log_that_has_outgrown_the_lost_entries_does_not_continue_their_series` | Fails with the mutation |
| `restore_under_faults` no longer restores the time of an outage | Stays. No snapshot exists for that time, and the script requires that none is offered. | |
| `saturated_group_sheds_*` allows a third of rejections | Stays. The window grows by a quarter in each round trip, which is how it finds the capacity. | |
| 17 scripts ignored `--control` | Each leaves out its trigger | 15 pass. The two that need release 0.1.0 did not run. |
| The model excused forgotten fences | The excuse is removed | Found a loss after a second restore of a survivor, which is fixed |
| Three model scenarios have smaller bounds | Stay. Two searches did not finish in 400 s, so only the walks have those faults. | |
| `etcd_user_cannot_compact` expects only a report | Stays, beside the expected failure `etcd_grows_without_root` | |
| `many_groups` waits 75 s for its elections, and `unary_retries_collapse_node` changed its client | Not restored | `many_groups` misses even 75 s at a load of 200 |
| The process tests of a lost rack do not check `copies` | Not restored. Only the simulator checks that. | |
| The late mounts, the faults of three tests of tails, and several counts of seeds and timeouts | Stay. Earlier reviews accepted nearly all of them. | |
