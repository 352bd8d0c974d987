# The state of the work on 0.7.0

## Targets of the rack cut

Times are in ms. The [runs on 600 nodes](../cluster/full-size-0.7.md) are single runs of commits that precede the last changes of the claim and of the pacer.

| Run | Measure | 0.6.0 | Now | Target | What stands in the way |
|---|---|---|---|---|---|
| 600 nodes, CAS service | p50 on one copy over healthy | 7.0 | 3.3 | 1.8 | [Two round trips, and the packet rate of three machines](../witness/batched-reads.md) |
| | The same for p99 at the leader | 3.8 | 2.1 | 1.8 | The same |
| | p99 of the worst second | 445 | 308 | 150 | Not rerun with [the quiet takeover](../protocol/quiet-takeover.md), which the simulator puts at 86 |
| | All paired after | 2,900 | **11,600**, with transfers **45,000** | 1,000 | [The first pacer](../protocol/catch-up-pacing.md) starved busy groups. Its fix has not run there. |
| 600 nodes, etcd | p50 on one copy over healthy | 13 | 5.0 | 2.5 | A read takes 12.7 even at a low load, which is not explained. |
| | Worst second, failed calls | 2,067, 73 | 545, 0 | 400, 0 | 4,000 register writes take about 340. |
| 1,950 nodes | | | Not run | | |
| `node-shape`, three quiet runs | Stall of the cut | About 135 | 71 to 74 | 80, with p99 under 10 | p99 in the catch-up is 12 to 19. |
| | A leading node hangs | | 150 to 173 | 150 | Detection |
| | The leaders' rack hangs | | 157 to 181 | 150 | Real processes take 65 longer than the simulator, which is not traced. |
| `transfers-node-shape` | Credit p99 in the catch-up | 753 | 381, on a busy machine | 200 | [The barrier](../ledger/credits-after-their-debits.md) waits for the slowest group. |
| `limited-link`, a busy machine | Failovers, use of the link, p99 over healthy | | 0, 75 to 98%, 33 | 0, 70%, 2 | The cause of that p99 is unknown. |

## Next steps

1. Repeat the runs at 600 nodes with payments and transfers, with the floor and with both placements of leaders. Then run 1,950 nodes with 24 to 32 relays.
2. A node that reaches only its relay commits for 0.5 s after an unanswered call to the store. That widens the window in which a survivor's memory image loses writes, which no gain may do.
   Hold the relayed reads once the node's own call is late, instead of using them. See [the review](../checks/review-of-changed-tests-0.7.md#promise-4).
3. Restore the weaker tests of that review. Those of `wal_copies.rs`, of the metadata merge and of the size of a transfer are restored.
4. No tester has tried the new mechanisms from outside: batched reads, the quiet takeover, notices, the leader rack, the barrier, the pacer, and credits in a rebuild.
   The rolling upgrade passes `.ci/test-upgrade`, but not the history checker (below), and `.ci/run --release` has not run. The barrier is not model-checked.
5. Slow machines: [the rules of bypass epochs](../protocol/bypass-epochs.md) are modelled, but no node starts one. The controller still moves replicas after seconds of slowness, as in every run on separate machines.
6. The commit path: [the targets, and a regression of saturated transfers](../node/commit-path.md#the-commit-path-of-070). [experiments/](../experiments) has the designs that were not kept.
   One patch, untimed, has the switches `NO_REPAIR_RECORDS` and `DEFER_LOOKUPS` for the cost of a transfer on one copy.

## Open bugs without a test

| Bug | Evidence |
|---|---|
| After an evacuated rack returns, a group's credits wait until it has moved back: up to 18 hours at full size, by calculation. It is the price of not reversing them. | The remedy is to reuse the outdated replica as the learner. |
| A holder without replicas stays full of the WAL of deleted tails. | Seed 700380 of 4c4c4bad, with the primary on node 1 |
| Two full disks can fail to pair within the simulator's bound. | The failing seeds of `capacity::` moved with each change of timing. They pass now, without a diagnosis. |
| A reverted leader can keep another entry at a committed position. | [From reading](../bugs/deposed-survivor-keeps-reverted-entry.md) |
| If the other rack wins a cut, a rebuilding group's credits to that rack wait for the heal. | The rack-cut test of a rebuild, at half its load |
| 1,000 clients collapse a node that lacks CPU time. | [Many clients](../clients/many-clients.md) |
| `rack_cut_then_rack_loss.py` failed once on an earlier barrier. | It passed nine losses on the final one. |
| A backup withdrew 300 ms of restorable times after a forced recovery. | `--backup`, seed 9300125, which no longer repeats |
| During the rolling upgrade, a decline can have neither `logged` nor `logged_on_one_copy`. The history checker's episode `upgrade` therefore fails with `wrong_logged_flag`. | Seeds 1 and 2 on 92d831f5. The two printed calls were forwarded, so a node of 0.6.0 has probably dropped the new field. Neither run lost a write, and seed 1 also had a `wrong_consumer_start`. |
