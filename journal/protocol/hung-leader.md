# The longest stalls after a leader hangs

This continues [the quiet takeover](quiet-takeover.md). Times are in ms.

## Problem

The target is 150. In the simulator most seeds were near it, but single ones stalled for 190 or 218, so the benchmark's bound had been moved to the median of five seeds.
A follower campaigns 110 after the client's call, and about seven calls to the witness follow. The traces of the slow seeds showed three further delays.

| Cause | Change |
|---|---|
| The first query starts the follower's ping, so it is answered with the hung leader. The client took that for a slow leader, and asked about its other groups after 75 instead of 50. | The longer delay does not apply to a node that has not answered the client's ping. |
| After one group had failed over, the client redirected all groups. A follower that no client had asked then began its whole timeout of 140. | The client sends each such follower one query with `is_leader_silent`. It expires after 40, so it elects no group without a call. |
| A jitter of 10 raised the follower's wait from 110 to 140 in one step. | That part rises evenly between a jitter of 10 and of 20. |

## Results

`twinlog-sim benchmark --fault node-hang --skip-checks`, 24 seeds. The first two changes were not measured apart.

| Cluster | Before | Without the third change, in the version that failed below | All three |
|---|---|---|---|
| `--nodes 40 --groups 267 --rate 12000 --clients 16 --hardware dedicated` | 119 to 218, six above 140 | 119 to 128 | **119 to 129** |
| `--nodes 60 --groups 400 --rate 15000 --clients 7 --store-slowdown 10` | 141 to 190, seven above 160 | 142 to 156, and 188 | **141 to 157**, seven above 150 |

The bound of 180 holds for every seed again, now including the one with jitter. **No real run has these changes:** the machine was too busy for any figure.

For false failovers, 40 nodes with a round trip of 2.4 ran for 15 s at 2,000 calls/s, with eight seeds and without bypasses. Some were paused again and again, for Pareto-distributed times. The figures count register writes.

| Paused nodes, and the time that they lose | Pauses of up to 105: before, after | Up to 300: before, after |
|---|---|---|
| Two machines of two nodes, 20% | 2, 0 | 267, 277 |
| The same, 50% | 8, 0 | 419, 443 |
| Two machines of four nodes, 35% | 32, 32 | 1,004, 956 |
| Every node, 1% | 6, 6 | 353, 405 |
| Every node, 3% | 20, 14 | 552, 626 |

Pauses below the timeout cause no more failovers. Longer ones cause 4% more in all, and 14% more where every node pauses, because calls that waited such a pause out now fail over. In the second column, the two builds also differ in unrelated changes.

## What failed

The follower first held that query until its ping was decided. That gave the same stalls, but the client then did not repeat the query, and at 40 calls/s the simulated preferred rack no longer took over a cut.
A repeated query is its evidence of a writer, because the simulator does not answer `PingClients`.

On an earlier commit, this change made `flapping_link_costs_at_most_five_register_calls_per_group` fail, and one seed of the benchmark paired after 208 against its bound of 200. Both passed on the next commit of main.
Ten seeds for each of six flap durations have the same counts with and without the change, up to 400 against that limit of 400 when they run 8 s beyond the flaps. So that test has little margin.

## A cut that spreads for two seconds

A real partition of 600 nodes under transfers ended with leaders in both racks, a stall of 2.4 s, and a p99 of 12 s for credits throughout the cut. The nodes' logs show that its gradual start caused that:

| Second | Rack-b | Rack-a, which had the leaders |
|---|---|---|
| 18.5 | 80 nodes have lost all their peers. They win the claim, and fence about 670 groups. | No node sees a cut, so each treats its silent peers as single failures, and ignores the claim. They fence about 420 groups. |
| 20.6 to 21.0 | The other 220 nodes win too, and take the remaining groups. | All see the cut, and lose. Their solo groups cannot change the rack. |

Only 14 of rack-a's 1,164 fences name a bypass. This is not fixed. A node that finds a single peer in the other rack silent could read the claim before it fences, and the claim could go to the rack
that already has solo leaders. But two stages with different winners need a rule that the first stage alone, the loss of some machines, does not pay for.
The expected failure `cut_that_reaches_some_nodes_first_leaves_all_leaders_in_one_rack` repeats it, with 76 and 23% of the leaders. A third option is that a node claims at once only if its holders
have lost the other rack too, and otherwise waits like an isolated node, so that its peers take its groups.

## The leaders' rack

Nothing was changed. It stalls for 106 to 111 on the simulated dedicated machines, and for 223 to 230 in the second cluster, whose store has a tenth of the capacity. The last real runs had 146 to 169.
The other rack's wait of 50 for the preferred one is the largest part that could shrink, but the preferred rack would then lose more cuts.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The purpose. In a takeover, the notice redirects the groups, and the client sends no further query for them. |
| One copy with a tail | A fenced replica answers the query as before. |
| A move or rebuild | The query goes to the replica to which the client redirects. Its answer is ignored. |
| A forced recovery and its repair, backup and restore, retention, a full disk | None. |
| Access lists | It is the same leader query. A refusal costs only the earlier failover. |
| A wrong clock | Only monotonic timers. |
| The rolling upgrade | The query is sent only from format version 7 on. |
