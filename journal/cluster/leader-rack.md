# All leaders in one rack

## The problem

In a rack cut one rack takes over all groups. With leaders in both racks, half of the groups then need an election: a register read, a vote, a fence and a redirect of every client.
At 600 nodes those groups were fenced after 379 ms, and on etcd the 6,000 register writes stalled calls for 2 s ([full-size-0.6.md](full-size-0.6.md)). A leader that stays needs one fence.

## The design

`ClusterMetadata.leader_rack` names the rack of every group's `primary_node_id`. Nothing else changes: the nodes already hand each leadership to the primary, and clients already call it first. So `policy/leadership.rs` is as it was, and there is no new rule to model-check.

| Question | Choice | Rejected |
|---|---|---|
| Where the setting is | In the metadata, with the version of its last edit, so that a merge takes the later one | A node setting: the planner runs in commands too, and two values would make editors undo each other. A flag on each node: it merges for free, but can end up mixed. |
| Who applies it | The edit that sets it swaps the primaries in the same CAS. The planner calls the same function after the last move, where it balanced the leaders before. | A controller that enforces it in every round. That would undo `move-leader`, and fight the displacement of a leader with an unreachable client port. |
| Which rack wins a cut | `shard.preferred_rack` if it is set, else the leader rack, else the first by name. `cluster init` takes its default from that setting. | Letting the leader rack override it, which changes a documented setting of 0.6.0. |

## Measurements

### Dense nodes

`scripts/measure-leader-rack` on a quiet machine of 32 cores, with a release build of 8a1d53c3, alternately. Each cell has three runs, in ms. There was no violation.

| 8 nodes, 4,000 groups | Both racks | One rack |
|---|---|---|
| `authorizations-leader-faults`, 150,000/s: healthy p99 | 7.3, 7.5, 12.5 | 7.8, 6.5, 7.7 |
| Stall of the cut | 311, 301, 314 | **130, 143, 143** |
| Stall after a leading node hangs | 214, 218, 235 | 264, 270, 274 |
| Stall after rack-a hangs | **384, 340, 404** | 1,000, the timeout, in each run |
| Failed calls | 0, 0, 0 | 5,286, 381, 713 |
| `peak-payments`, 400,000/s: p99 | **14, 12, 18** | 5,000, 5,000, 536. Up to 2.6% of the calls failed. |

The prototype had found a healthy p99 of 93 ms at 150,000/s. That did not repeat on a quiet machine, but four leading nodes have no reserve: they cannot elect 1,000 groups each under that load, nor reach the peak rate.

## Where features meet

| Feature | Interaction | Test |
|---|---|---|
| A failover | The placement only ranks the leaders. After a failure of the rack, all leaderships return at the usual pace. | The benchmark's tests. 900 random seeds with a leader rack, once. |
| One copy with a tail | None. The survivors of a cut are the same nodes as before. | The same |
| A move or rebuild | A move makes the staying replica the primary, so the group leads from the other rack until the last move ends. A moving group is not swapped, because its secondary is the destination. | `leaders_return_to_the_rack_after_a_drain_and_a_rebalance`, `moving_group_keeps_its_destination_until_the_move_ends`, a process test |
| A forced recovery and its repair | The kept replica becomes the primary. If that starts no move, the group leads from the other rack until the next move or rebalance. A rebuilt store keeps the later setting. | `later_setting_wins_after_a_rebuild_of_the_store`. The recovery is not tested. |
| A lost or replaced rack | Groups with both copies in one rack are balanced there. The setting follows the new name. | `replacement_of_the_leader_rack_leads_under_its_new_name` |
| Backup and restore | A restored cluster gets its own setting from its `cluster init`. | Does not apply |
| Retention | None | Does not apply |
| A full disk | Free space outranks the placement, as before. | `each_criterion_outweighs_all_later_ones`, the seeds |
| Access lists | The command needs the witness store, like every edit. | Does not apply |
| A wrong clock | The leader rack's clocks now stamp every group, as they did in a cut. Two racks still check each other's time. | The seeds |
| The rolling upgrade | Format version 7, because an editor of 0.6.0 drops the field and balances the leaders. An upgraded cluster keeps its placement. | `unknown_rack_and_old_format_are_refused` |

One of the 900 seeds failed, with one group and so without an effect of the setting: a holder without replicas filled its disk of 273 KB with the WAL of tails, and did not free it afterwards.
