# Review of the protocol changes of 0.5.0

A model that wrote none of the changes read them against [protocol.md](../../docs/internals/protocol.md) and the five promises, in about 25 minutes.
A is the leader, B its peer, C a learner and H the holder. No second reader has checked the fixes below.

## Findings

| # | Sequence | Evidence | State |
|---|---|---|---|
| 1 | H flushes the first entry of 1.1, and A's fence is delayed. A reboots onto a copy from 1.0. The pair commits in term 2. The fence lands. B reboots onto a copy from 1.0, takes 1.1 from the intact tail, and wins term 2 again. | Scripted model run | Fixed: a tail elects only a verified peer. So a rebooted peer does not take over. |
| 2 | H is copied while its tail has no command. A commits and becomes unreachable. H is reverted with its marker or its memory. B takes over without those writes. | Scripted model run for the marker, reading for the memory | Open, and now in the limits. The model check has no such action. |
| 3 | With shared probes, A reaches neither B nor the witness, and acknowledges through its aggregator for up to a period. Nothing is lost, but promise 4 does not hold literally. That is the default above 10 nodes on etcd, and above 200 on the CAS service. | Reading | Fixed: shared probes were [removed](../protocol/tail-replicas-in-the-shard.md#shared-probes-built-and-removed). |
| 4 | A is cloned with its marker or its memory, and the clone writes the record first. H keeps its link to the original, so the clone skips T4. The writes since the copy are lost. With shared probes, the original also acknowledges and reads until its own next call. | Reading | Open, and documented. The last sentence no longer applies, because shared probes were removed. |

0.4.0 had none of the four. The test of 1 is `late_fence_of_a_restored_leader_does_not_elect_its_restored_peer`.

In 2, a memory image of any age suffices, because H answers a seal without a call on its record. If it answered the peer only after
a record round that started after the request, the copy would have to be from the last period. Reverting the default takeover would close 2.

## Read without a finding

| Change | Why it is safe |
|---|---|
| The witness's vote before the term rises | The candidate can still append, acknowledge and vote while its write is in flight. So `claim_witness_vote` repeats the admission test, and requires an unused ballot. Once the vote has landed, no write of the old term can. The register value is one that 0.4.0 writes too. |
| R11.2 admits the old peer | A withdrawal follows only a move epoch without commits. Any winner in a move epoch fences before it commits. A leader of 0.4.0 sends the withdrawal to both followers at once, and a peer of 0.4.0 does not campaign. Both cost only availability. |
| T1 to T8 otherwise | A seal is permanent, and a sealed tail acknowledges no further entry, read round or release. |
| Shared rounds | Each step refreshes the next round, so no read or entry joins a request that was already sent. |

## Oracles

| Change | Result |
|---|---|
| Simulator, promise 4 with shared probes | Tightened. It accepted a call of any node of the rack for ever, even at format version 4. Now the node needs its own call within a period, and the group must have had a tail. The strict check returned with the removal of shared probes. |
| Simulator, `limit_lost_tail` | Tightened. It believed a holder that reported a rolled-back tail. Now that node must have a backup, corruption or a lost disk. |
| Model, `is_electable` | Tightened. It still had the former R11.2. It does not require the takeover of T5 either, which only scripted tests do. |
| Model, `forgotten_fences` | It excuses a real loss: a second restore of the survivor, as in 0.4.0. It also removed the two-copy violation that precedes finding 1. Kept. |
| Simulator, `PRODUCER_EXPIRED` | After any producer is forgotten, it accepts that error with an unknown outcome for every timed request. That can hide a needless refusal, but no second outcome. Kept. |
| Commit in the step of a release, `EmptyStore`, renewals of keys, repeated forced recovery | They excuse no violation. The commit order now compares whole entries, which is stricter. |
| Changed scripted tests of elections and moves, the offered trim, the damaged only copy, the rate of a salvage | As strict as before for what they test. |

## Not read or run

- No mixed cluster ran. The statements on 0.4.0 come from the diff.
- The storage of tails, the choice of holders, the encodings of format version 5, `rebuild-store`, and the shard's producers and idempotency keys.
- Parts of the diffs of `replacement.rs` (its current code was read), of the model's `record/world`, and of the simulator's `copy.rs`, `library_client.rs` and `node.rs`.
- The changed Python reproductions, shard tests and golden frames, and the other changed simulator tests.

After this review, `a929bf9d` was reverted, so the loss with a reverted holder cannot occur on a node (`tail-replicas.md`).

## The changes to the failover

Another model that wrote none of them read `ec11b539` to `cfad87f8` in about 10 minutes. It found no loss and no wrong answer.

| Change | Verdict |
|---|---|
| Prepared campaign | Safe. The conditions for skipping the read are those of the branch that writes the vote, on the version that was read. Any fence or rejoin since then fails that CAS, and `claim_witness_vote` repeats the admission test. The leader's commit rule is unchanged. |
| Timestamp entry during the fence | Safe, as an ordinary entry. But a write that only waited now keeps the peer from taking over by default. `guarantees.md` says so now. |
| Limited reads, early `NOT_LEADER` | Safe: only calls that are not logged are refused. If the peer died after some of its fences, clients are sent to it until the group's read leaves the queue. The early refusal has no test. `witness.md` had the old rule. |
| Busy nodes keep their leaders | Safe: a role only selects times. In 30 simulated cuts (4 nodes, one seed, 5 sets of busy nodes, 6 sets of faults), each group had a solo leader after 250 ms, and a rack without clients or the witness led none. If only one rack is busy, the preferred one takes everything. Mixed racks split 87 to 12%. Three cases are now a test. |
| Its cost | The role ignores whether clients reach both racks, and forwarded reads and consumers. A client that is confined to the preferred rack loses half of the groups if the other rack has clients too, and no setting forces one rack. Open, and now in the known issues. |
| 0.4.0 | No new message or field. Preparations and roles need format version 5, as tails do. The limited reads and the early `NOT_LEADER` apply before it. No mixed cluster ran. |
| Model | It has the preparation, but only random walks combine it with restarts, lost replies or reads. `prepared-rejoin` has no budget for a campaign, so only the long `prepared-outdated` combines a rejoin with one. The mutation removes the vote altogether, so it shows only that the path is reached. The other changes are in the shard, which the model lacks. |

| Changed test | Verdict |
|---|---|
| Campaign reads | Accepted. It asserts both sides of the new limit, but not its growth. |
| History seeds | Accepted. The 60 seeds and the oracle are the same, and further seeds can only add violations. The floor of coverage per seed is up to a quarter lower. |
| The load of `busy_nodes_without_transfers_...`, the append of `prepared-rejoin`, the inputs in `policy/rack.rs` | Accepted. The first has a control with transfers, the second only adds states, and the third keeps its expected values. |
| `metrics_count_calls_and_cover_the_alert_rules` | Accepted. It exempts one name, which the smoke test `minio_backup_under_faults.py` reads from the backup process. Nothing compares that name with `alerts.yml`. |
