# A takeover that leaves the witness to the fences

## Problem

At 600 nodes, the first 3 s of a cut sent 3,500 calls on the one claim key, 11,800 empty probes, 2,000 fences that had to fail, and 2,700 register batches where 1,200 suffice.
They all queued with the fences and the first writes. On a busy machine the preferred rack lost 5 of 22 cuts, and one wrong clock let both racks win.
Followers noticed a hung rack only when a client asked, so that stalled for 197 ms.

## Changes

| Change | Why it is safe, and what it costs |
|---|---|
| About 24 *delegates* per rack call the key, and flood each result a few hops. Other nodes call it only if no notice arrives. | The claim only delays fences and campaigns. A rack whose delegates have no writer claims 25 ms later. |
| A delegate reads the key, and each node pings its rack and its clients, while the timeout runs. | A silence of 20 ms costs one read per delegate. |
| After the expiry, a losing leader reads its register before it fences, and the nodes do so 0.5 ms apart. | It is a read, which the model scenario `lost-cut` covers. The groups of a dead winner wait one round trip longer, and up to 0.5 s at 2,000 nodes. |
| Losers probe the witness only while one of their calls is unanswered. | Their periodic record calls still show a silent store. |
| The limit on campaign reads applies only to a cut without a winner. | It stays for `fail_over_to_one_rack = false`, where it [gained 1.2 s](../witness/slow-witness.md). |
| The later pings of a cut may be 10 ms younger than the first. After the own rack's victory, late answers suffice. | The first ping still has its full timeout. |
| A node pings when steady traffic from the other rack stops for eight mean gaps. | One gap in 3,000 costs a ping. |
| A client's wait for a leader counts toward the follower's timeout, and without jitter the follower campaigns after 110 ms instead of 140. | A pause of 110 to 140 ms without any earlier jitter now costs an election. |
| Each frame has its sender's own jitter. | A starved node gets longer timeouts before a peer has measured it. That pays for the previous row. |
| A writer in the other rack waits 50 ms instead of 75, plus three times the preferred rack's reported lag. | With jitter on all links, a hung preferred rack fails over after up to 450 ms. |
| An outvoted clock does not stamp a claim. | [The bug](../bugs/wrong-clock-voids-takeover-claim.md) has the details. |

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
