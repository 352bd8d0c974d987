# A takeover that leaves the witness to the fences

## Problem

At 600 nodes, the first 3 s of a cut sent 3,500 calls on the one claim key, 11,800 empty probes, 2,000 fences that had to fail, and 2,700 register batches where 1,200 suffice.
They all queued with the fences and the first writes. On a busy machine the preferred rack lost 5 of 22 cuts, and one wrong clock let both racks win.
Followers noticed a hung rack only when a client asked.

## Changes

| Change | Why it is safe, and what it costs |
|---|---|
| About 24 *delegates* per rack call the key, and flood each result a few hops. Other nodes call it only if no notice arrives. | The claim only delays fences and campaigns. A rack whose delegates have no writer claims 25 ms later. |
| A delegate reads the key, and each node pings its rack and its clients, while the timeout runs. | A silence of 20 ms costs one read per delegate. |
| After the expiry, a losing leader reads its register before it fences, and the nodes do so 0.5 ms apart. | It is a read, which the model scenario `lost-cut` covers. The groups of a dead winner wait one round trip longer, and up to 0.5 s at 2,000 nodes. |
| Losers probe the witness only while a call that they have sent is unanswered, and winners after 400 ms without a register reply. | Their record calls still show a silent store. |
| A node that writes the claim says so to its neighbours, which then wait 400 ms for the result. | If it fails in that moment, and no other delegate claims, the other rack wins. |
| The limit on campaign reads applies only to a cut without a winner. | It stays for `fail_over_to_one_rack = false`, where it [gained 1.2 s](../witness/slow-witness.md). |
| The later pings of a cut may be 10 ms younger than the first. After the own rack's victory, late answers suffice. | The first ping still has its full timeout. |
| A node pings when steady traffic from the other rack stops for eight mean gaps. | One gap in 3,000 costs a ping. |
| A client's wait for a leader counts toward the follower's timeout, and without jitter the follower campaigns after 110 ms instead of 140. | A pause of 110 to 140 ms without any earlier jitter now costs an election. |
| Each frame has its sender's own jitter. | A starved node gets longer timeouts before a peer has measured it. That pays for the previous row. |
| A writer in the other rack waits 50 ms instead of 75, plus three times the preferred rack's reported lag. | With jitter on all links, a hung preferred rack fails over after up to 450 ms. |
| An outvoted clock does not stamp a claim. | [The bug](../bugs/time/wrong-clock-voids-takeover-claim.md) has the details. |

## Results

`node-shape-leader-faults`, without its last fault, ran three times for each commit, alternately, on a quiet 32-core machine without LTO. No run had a failed call or a violation.
The later commit also has the other changes of that time. Times are in ms.

| Measure | c8d5feb7 | f8c842d9 | Target |
|---|---|---|---|
| Stall of the cut | 86, 86, 82 | 73, 74, 71 | 80 |
| Stall after a leading node hangs | 212, 190, 191 | 150, 152, 150 | 150 |
| Stall after the leaders' rack hangs | 225, 221, 221 | 174, 169, 181 | 150, **missed** |
| p99 in the catch-up | 10.1, 11.5, 10.1 | 11.6, 11.6, 14.2 | 10, **missed** |
| Paired after the cut | 155, 148, 154 | 210, 220, 218 | |

The cause of the slower catch-up was not measured. Nor was it traced why a hung rack takes 65 ms longer than in the simulator.

The remaining figures are from the simulator, which has unlimited CPUs, with one seed unless stated.
The commands are `twinlog-sim benchmark --skip-checks` with the arguments in the first column. Times are in ms. The changes were not all measured one by one.

| Arguments | Measure | Before | After |
|---|---|---|---|
| `--nodes 40 --groups 267 --rate 12000 --clients 16 --hardware dedicated`, two seeds | Stall of a cut | 73, 70 | 58, 57 |
| The same, `--fault node-hang` | Stall | 174, 155 | 156, 110 |
| The same, `--fault rack-hang` | Stall | 148, 146 | 108, 106 |
| A tenth of 600 nodes on shared machines, `--fault node-hang`, four seeds | Stall | 169 to 202 | 144 to 173 |
| None: 600 nodes at 150,000/s | p99 of the worst second, and stall | Not measured | 86, 124 |
| `--rate 2000 --clients 8 --leader-rack both`, before the batched reads and the clients' notices | All fenced after | 370 | 228 |
| | Calls on the claim, probes and register writes of the losers in the first 1.5 s | 2,538, 5,965, 2,000 | 253, 448, 0 |
| `--rate 2000 --clients 8 --store etcd --relays 3` | p99 of the worst second | 433 without the notice of a pending claim and the winners' delay of probes | 385 |
| `--nodes 2000 --groups 40000 --rate 20000 --clients 33` | Stall, without a failed call | 603 without those two | 452 |

At 2,000 nodes the 40,000 fences alone occupy the store for 230 ms. Each node still sends a probe in the detection, and repeats it while the store has a queue.

For false failovers, 40 nodes with a round trip of 2.4 ms ran for 15 s at 2,000 calls/s, with eight seeds. Some were paused again and again, for Pareto-distributed times of up to 300 ms.

| Paused nodes, and the time that they lose | Suspicions before, after | Register writes before, after |
|---|---|---|
| Two machines of two nodes, 20% | 89, 58 | 189, 107 |
| The same, 50% | 130, 68 | 145, 106 |
| Two machines of four nodes, 35% in pauses from 10 ms | 280, 195 | 248, 202 |
| Every node, 1% | 72, 78 | 180, 168 |

With four nodes that all lose 30% in such pauses of up to 60 ms, the preferred rack lost 14 of 48 cuts before, and loses 1 now. At 50% and up to 100 ms it lost 3, and loses none.
It can still lose if it reports no jitter and is then over 50 ms late.

### Later changes

A trace of `node-shape-leader-faults` with real-time priority on a busy machine, in ms from the last frame. It does not show the 65 ms: a hung rack stalled writes for 126 to 134 in five runs,
and the simulator's witness is 2 ms nearer for each of about seven calls. We did not find what the earlier runs had in addition.

| Fault | Suspected | Claim won | Campaign | Elected | Fenced: median, last | Stall |
|---|---|---|---|---|---|---|
| The leaders' rack hangs | 42 to 56 | 98 to 104 | The same | 107 to 120 | 116 to 118, up to 128 | 126 to 134 |
| A leading node hangs | 99 to 120 | | 111 to 119, **the last at 145 to 162** | 119 to 126 | 122 to 130, 157 to 174 | 128 to 168 |

| Finding | Change | Result in the simulator |
|---|---|---|
| The calls that a client redirected for a hung node's other groups were no queries, so their followers waited 40 ms more. | One query counts for all groups of that node. | A tenth of 600 nodes, 44 seeds: the longest stall fell from 208 to 173, and those above 180 from 8 to none. |
| **A false failover.** A follower took each query for 50 ms of silence, but a client also asks after a short timeout, a long poll or a refusal. The test had one seed. | Only a query with `is_leader_silent` counts. | Pauses and delays of 85 ms caused fences in half of 120 seeds before, and in none now. |
| On a slow witness, leaders whose replies wait for it send nothing, and so noticed a cut 100 ms after the other rack, which won it. | Later ranks add half of that round trip, up to 200 ms. | A link that flaps every second cost over 400 register calls in 5 of 16 seeds before, and in none of 24 now. |
| That campaign counted its 110 ms from the leader's last frame, which can long precede the call. So a follower could overtake a live leader behind a cut link. | They count from the client's call. | That costs a hung node 6 ms at the median of the 44 seeds, which is now 148. The longest is 190. |
| A loser ignored the notice of the expiry if another arrived with it, and then waited 0.8 s. | It counts. | |

The following real runs have all these changes except the count from the client's call. The machine was busy, and the processes had real-time priority.

| Run | Stall: cut, hung node, hung rack |
|---|---|
| Release build on tmpfs, only the hung rack, 50,000 keys | 122 to 126 in four runs |
| Release build on tmpfs, the first three faults of the workload | 63, 129, 146 |
| The same on the shared disk | 73, 139, 169 and 78, 136, 157. While that disk was saturated: 155, 560, 669. |
| A build with little optimization, five runs | 64 to 72, 133 to 148, and 156 to 349 |

So a hung rack **still misses** 150 ms in the whole workload. The median group is fenced after about 120 ms, and in one traced run the first commit then took 34 ms on most nodes, against 6 with only that fault.
The next step is to split those 34 ms into the holder's flush and the two record writes. Twice, in the slow build, a survivor also suspected a peer half a second later, which was not traced.

## Not built

- A rack timeout below 50 ms. A pause of the rack link of 40 ms would then fence every group.
- A vote on a cached register. The leader changes the register at each rejoin, so the follower's version is usually old. A follower needs a read, the vote and the fence.

## What failed

| Attempt | Result |
|---|---|
| Every rank keeps its early read | On a store 300 ms away all those reads end together, after the delays of the ranks. The winner alternated in 3 of 8 runs on a flapping link. Only the first rank now keeps an unanswered read. |
| The delay of a rank starts at the end of that read | The decision then came after its deadline, and the losers queued 60 reads. |
| A client's query adds 40 ms to the follower's wait | It also shortened a wait that had begun before the query, and a pause of 85 ms caused fences. |
| The other rack adds the reported lag once | It still won 5 of 48 cuts, because a starved node measures more jitter during the silence. |
| A notice makes a loser forget the version that it has read | Without their delegates, the losers restarted each other's timeouts, and never succeeded a dead winner. |
| The preferred rack writes the claim before its timeout | Not built. On a distant link every ping is overdue, so it would write and withdraw a claim for each request. |
| The winner marks the claim complete | Not built. It needs an aggregation over a rack with dead nodes, and saves only one batch of reads per loser. |

## Where features meet

| Feature | Effect |
|---|---|
| A failover | A winner that fails halfway is succeeded, also without delegates (`takeover::large_racks`). |
| One copy with a tail | Notices use the links to the holders, and change no tail. |
| A move or rebuild | A moving leader reads its register too. A draining node counts itself into the ring, so nodes can disagree on the delegates, which costs 25 ms. |
| A forced recovery and its repair | The read shows a later generation as the fence's conflict did. |
| Backup and restore, retention, access lists | They do not use the claim. |
| A full disk | The groups of a full winner do not wait for the claim, as before. Its followers allow for the spacing of the losers' reads. |
| A wrong clock | See above. Several wrong clocks that outvote the right ones can still void a claim, unless the reader has read the key before. |
| The rolling upgrade | 0.6.0 takes the losers' notices for those of a silence, ignores the new fields, and makes its own calls. The claim's value is unchanged, and has the writer's own clock before format version 7. |
