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

### The user's shape of a node

`scripts/measure-leader-rack` on a quiet machine of 32 cores, with release builds, alternately: `node-shape-leader-faults --duration-s 42`, three runs each, in ms. No call failed, and there was no violation.
Both racks ran f320bb68. One rack ran that commit with three changes of prefetching, which had no measurable effect ([commit-path.md](../node/commit-path.md#the-hot-path-of-070)). Its third run lost 4% of its CPU time to the host.

| 40 nodes, 267 groups | Both racks | One rack | Target |
|---|---|---|---|
| Stall of the cut | 100, 98, 106 | **70, 79, 74** | 80 |
| Stall after a leading node hangs | 142, 141, 151 | 173, 151, 151 | 150, missed |
| Stall after rack-a hangs | 160, 162, 166 | 163, 157, 167 | 150, missed |
| p99 healthy | 5.2, 4.7, 4.0 | 4.6, 5.0, 6.2 | 10 |
| p99 on one copy | 6.3, 6.3, 6.3 | 6.3, 6.6, 11.5 | 10 |
| p99 in the catch-ups of all three faults | 11.5, 10.0, 10.2 | 11.9, 11.9, 19.2 | 10, missed |

The loss of the leader rack costs no more than before, because half of the groups needed an election anyway, and the elections run in parallel. What remains of both hangs is mostly timers: the detection, and the time for which the
other side leaves a live leader or the preferred rack to act first. In two runs the largest node had 520 MB instead of 68, probably because the leader of the busiest groups passed the threshold for [huge pages](../node/huge-pages.md).

### The simulator

`twinlog-sim benchmark` with the shared hardware and one seed. Each cell is the stall in ms, with both racks and then with one.

| Cluster | Code | Cut | Hang of rack-a | Hang of rack-b | Hang of a leading node |
|---|---|---|---|---|---|
| A tenth of 600 nodes, CAS service | Before the other changes to the takeover | 452, **235** | 444, 474 | 362, **189** | 166, 180 |
| | f320bb68 | 214, **118** | 254, 224 | 210, **120** | 146, 149 |
| The same on etcd | Before, without relays | 2,170, **1,103** | 1,415, 1,613 | 1,371, **732** | 175, 210 |
| | f320bb68, with relays | 1,374, **723** | 1,096, 1,148 | | |
| 600 nodes, 150,000/s, CAS service | f320bb68 | 216, **124** | 249, 219 | | |
| 2,000 nodes, 20,000/s, CAS service | f320bb68 | 1,394, **603** | 1,124, 1,077 | | |

In these runs with one rack, the clients began with the former placement ([simulated-benchmark.md](../checks/simulated-benchmark.md)). Without that fault, at 76fc1bfb, 600 nodes had 130 for the cut and 225 for the hang of rack-a, and 2,000 nodes 473 and 1,114.
The last column is within the spread of seeds.

### Dense nodes

The same script and machine, with 8a1d53c3, which is before the faster detection. There was no violation.

| 8 nodes, 4,000 groups | Both racks | One rack |
|---|---|---|
| `authorizations-leader-faults`, 150,000/s: healthy p99 | 7.3, 7.5, 12.5 | 7.8, 6.5, 7.7 |
| Stall of the cut | 311, 301, 314 | **130, 143, 143** |
| Stall after a leading node hangs | 214, 218, 235 | 264, 270, 274 |
| Stall after rack-a hangs | **384, 340, 404** | 1,000, the timeout, in each run |
| Failed calls | 0, 0, 0 | 5,286, 381, 713 |
| `peak-payments`, 400,000/s: p99 | **14, 12, 18** | 5,000, 5,000, 536. Up to 2.6% of the calls failed. |

The prototype had found a healthy p99 of 93 ms at 150,000/s. That did not repeat on a quiet machine, but four leading nodes have no reserve: they cannot elect 1,000 groups each under that load, nor reach the peak rate.

### The default

One rack wins clearly on sparse nodes and loses clearly on dense ones, so the product keeps both. `cluster init` does not know the load, and takes the replicas per node as its sign: one rack with at least 32 nodes and at most 64 replicas on each.
The limits lie between the measured shapes (40 nodes with 13 replicas, 2,000 with 40, and 8 with 1,000), and are not measured themselves. On machines that are short of CPU time, the leader rack is as busy in normal operation as in a cut.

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
