# A slow machine leaves the commit path

A is the leader, B its slow peer, and H the holder. The rules B1 to B5 are in [protocol.md](../../docs/internals/protocol.md#bypass-epochs), and the detection is in
[architecture.md](../../docs/internals/architecture.md#slow-nodes). This entry has the reasons.

## Problem

A commit needs both copies, so one slow machine decides the p99. On separate machines it was 75 ms with one starved machine of ten, and 17 ms while that machine's rack was cut off.
Moving its replicas takes 267 GB. These conditions must hold instead:

1. The machine leaves the commit path within a second, and both racks still have each write.
2. Promise 1 holds, and a tail never counts in `copies`. Calls with `min_copies = 2` succeed at B's pace.
3. Credits, retention, snapshots and the backup go on, and a distant or unreachable witness fails no write.
4. If A fails, B takes over by itself within a second. That applies only to epochs in which B never left, and adds no window of loss that a pair lacks.
5. Few nodes can be in this state, never for general overload, and without flapping. Replicas move only after minutes.

## Options

A prototype measured the first three on one host, with a disk that was 30 ms slower. It had no model check.

| Option | p99 (0.6.0: 61 ms) | Verdict |
|---|---|---|
| Fence B, with a holder in its rack | 4 ms | Refuses `min_copies = 2`, stops all retention, needs the witness for each write, and has no takeover. |
| Also count B's flushes as second copies | 4 ms, or 34 with a witness at 25 ms | A witness outage failed 920 calls. |
| **Also let B's echo replace the probe** | 7 ms, and 6 with that witness | Chosen, with the additions below. |
| B's echo says that it has the entry in memory, and B takes over without H | Not built | Helps only against a slow disk. With a starved CPU or a lossy link the echo is slow too, so the probe must stay, and B then cannot know that it has every commit. It would be a second kind of epoch. |
| Acknowledge from B's memory without a fence | Not built | Breaks promise 1. |

## Rules

A *bypass epoch* is a tail epoch whose first entry also names B. That is a new variant of the entry, for format version 7. The register and the holder's disk do not change.

B1 orders the flushes of the first entry so that B knows every such epoch that the register can name, without a flag in the register. If B had the entry first,
it could wait for a tail that does not exist, or refuse its vote to an A that has lost the entry. Declines and repeats need R8, so B2 must free reads from the witness too.

Entering costs one flush of H, B's backlog and flush, and the fence, during which nothing commits. That is about the latency that each write has before.

### Windows of loss

| Faults | A bypass epoch | A pair |
|---|---|---|
| The second disk's node (H, or B in a pair) is reverted with its memory, and A fails | Lost unless that node wrote a record after the copy | The same |
| That node is cloned with its memory | B must also suspect A. The original H reads its record four times per period. | The clone campaigns by itself, and the original reads its record once per period. |
| A is cloned with its memory, and the clone reaches neither B nor H | Until the original reads its record, four times per period | The same, once per period |
| B is reverted with its memory or marker, and A fails | Only between the release and R7's write | Always |
| Two nodes reboot onto old copies | A and H | A and B |
| The store is restored from before the fence | None by itself (B5) | None |
| A forced recovery keeps B, while A is attested as gone and runs | B stops echoing, and each probe shows the recovery. | B stops acknowledging. |

The rows for clones and for the forced recovery come from reading the code. T9's half period is dropped because it is 1.5 s on etcd at 600 nodes, and guards a window that the pair has too.

**The trade of availability:** if A and H fail together, the group waits for H, or for an A that has not crashed: only H tells a restarted A from a restored one (T5). A pair would continue on B. They are in different racks.

If H fails during an outage of the witness, writes also wait for one of the two, because only H can release the tail and only a fence can replace it.
Pairing at the start of each outage would avoid that, but `min_copies = 2` would then be refused until the witness returns (R7), and the p99 would be B's again.

## The shard's part

### Detection

| Option | Verdict |
|---|---|
| The node times its own flushes (the prototype) | Misses CPUs and links. |
| Each leader times the acknowledgements of its followers (the first plan) | With all leaders in one rack, nobody times a leading node, nor a node that has handed over, nor an idle holder. Two replicas can also disagree on who is slow, and pass a group back and forth. |
| **Each frame samples a round trip and reports a flush. Peers vote, and the node announces the result.** | Chosen. It works in every role and needs no further frame. The echo subtracts the time for which it was held, as RTCP does. |

- **The longest sample of each 100 ms counts, not a mean.** On 150 shared machines, a node with 20 to 25% of steal had a mean replication time of 6.9 ms against 3.0, which "twice the median plus 5 ms" misses.
  Its stalls decide the p99 all the same. Four slow slots of eight keep a single stall from counting.
- **Peers are compared within one slot,** so a stall of the observer or of the rack link cancels out. The price: a link with under about two frames per second gives no verdict.
- **Round trips and flushes are compared separately.** An idle node has no flush, and would make every busy one look slow. The leader also needs to know whether the echo is fast.
- **The first flush time was the real time on the WAL's thread.** The simulation never saw a slow disk, and would not have been repeatable. It is now the shard's own clock, which includes both wake-ups.
- **The share is a fifth.** The plan had 2% of a rack, enforced by the controller. In a run on 150 machines, 8% had over 10% of steal at any time, and 13% had over 5%. Each node limits its own votes, so no controller is needed.
- **Two slow slots once sufficed to keep a node slow.** In one seed, the ordinary outliers of a disk then kept a healthy node bypassed for 30 s, because a longer episode also has a longer exit delay.
  That delay is now the only hysteresis.
- **A new link has no samples for 1.5 s,** and a busy one has one in 10 ms. Samples on every frame added 19 bytes to each round trip, and the first seconds after a cut only measure the backlog.

#### Lossy links and throttled disks

The first run on 40 separate machines, with real faults on one machine of each rack, missed two of them. The healthy p99 was 7 to 8 ms.

| Fault | p99 of each second | Cause |
|---|---|---|
| 100 IOPS | 75 to 97, with no episode | The throttle gives one flush of 95 ms and three of 0.3 ms in each 100 ms. A sample had only the last flush. It now has a long one, once those take a quarter of a slot. |
| 5% loss | 9 to 51, with no episode and 70 fences | A ping repairs most losses after 10 ms, and only a fifth of the slots had one. |

The simulator got a fault that loses packets and retransmits them as TCP does, and `twinlog-sim slow-node-benchmark`. These are its seconds with a p99 over twice the healthy 1.9 ms, from the third on, with 40 nodes and one seed each.

| Rule for rare stalls | 2% loss | 3% | 5% | 10% | Verdict |
|---|---|---|---|---|---|
| None | Not run | 8 of 8 | 7 of 8 | 2 of 8 | |
| A score that falls more slowly after longer stalls | 18 of 18 | 18 of 18 | 8 of 18 | 1 of 18 | Most stalls are short. |
| A streak whose allowed gaps follow its latency and its mean gap | 5 of 18 | 3 of 18 | 0 of 18 | Not run | In a uniformly noisy cluster, the nodes became slow in turn, and 13 tests of the simulator failed. |
| **Four stalls in 4 s beyond three times the others' count, and two to stay slow** | 3 of 13 | 1 of 13 | 0, 0 and 1 of 13 | 0 of 3 | Chosen |

- The rule has only round trips. All peers see the same flush, so their majority would not filter a disk's outliers.
- A constant delay ends its verdict after five fast slots, and not after 4 s.
- Reporting every flush over 5 ms made a healthy simulated disk slow.
- **1% loss is not found.** The simulated p99 is then 2 to 12 ms, and the real one was unchanged.
- **At 40% loss, some groups stay on the lossy node.** It has fenced their peers before its episode, and never pairs for long enough to hand over. 66 of 200,000 simulated calls failed.

#### Overloaded machines

With 600 nodes and transfers, on machines that were up to 85% busy, 359 episodes started in 85 s. About 10 nodes were slow at a time while healthy, mostly on the busiest machines.
Within 6 s of each heal about 90 were, and their groups had 18% of the writes for 15 s. Two rules answer that, and neither has run on those machines or in the simulated cluster under such a load:

- For 15 s after the whole other rack was unreachable for a second, a node gives no new verdict and starts no episode. A restarted rack knows of no outage, so the other needs both halves.
  The suspicion of one peer could not count, because a lossy node is suspected all the time. A node that becomes slow in that time stays in the commit path until its end.
- Above a median of 5 ms, the threshold rises with four times the median instead of twice.

### Credits

Credits and seals first waited for B's flush, because a credit that relies on a tail made every payee's node sweep all groups (X20), and some machine is always slow.

| Option | Verdict |
|---|---|
| Wait for B | A credit is as late as without a bypass, and stalls with a silent B. |
| Rely on the tail without a repair cursor | The loss of A and H could leave an incomplete repair, which no pair of those two nodes would. |
| Rely on the tail only while a call waits for the credit | A second rule, and the other payees still wait. |
| **Rely on the tail as in any outage, and [sweep only the groups concerned](../ledger/records-for-a-repair.md#the-scope-of-a-sweep)** | Chosen. `LogSafety` has no case for a bypass any more. |

The price is that of X20: a lookup and a record for each such credit, and a `Trim` of the last seconds gets `HELD_BY_CURSOR`. After the loss of A and H, the repair reverses the credits that B lacks.

### Decisions in a bypass

| Subject | Choice | Why |
|---|---|---|
| Sweeps | A probe waits for B's echo, and for its flush of the commit index at the probe's arrival. | Under load B always lacks the last entries. |
| Probes of the witness | Unless only B's flushes are slow, and B is not suspected. | A slow disk then costs the witness nothing. The first rule probed only after a slow round trip, so each rare loss stalled a commit. |
| The end | Only after an answer of the witness, unless H has failed. | A pair reports one copy until R7's write. The first rule counted the node's failed calls, and in one seed paired 6 s into an outage of the witness. |
| The start | Only from a recorded pair, after a read of the node's record has taken under 100 ms. | The group serves nothing during the fence. A measured round trip of registers can be from the last storm. |
| A silent B | Is fenced with the timeouts of an idle group. | A starved node is often silent for 100 ms, and each new epoch stalls the group. |
| A rack cut | The claim decides, and a bypassing leader does not count as solo for the preferred rack. | Either side can take the group. Otherwise one slow node would decide the rack, and split the leaders. |
| The status | `PAIRED`, with the flag `bypasses_peer`. | With a state of its own, every drain, rolling upgrade and readiness check would wait for the slowest machine. The shard had that bug itself: a bypassing leader approved no removal, so a drain never ended. |
| The takeover | H pings A when B asks for the tail. | H answers only once it suspects A, whose heartbeats are 1 s apart in a large cluster. With 160 nodes, B did not commit within 750 ms before, and does now. |
| A late H | Still protects the writes, and is replaced only if it has a successor in its rack. | 3 of 20 runs of the process tests got a reply without `tail_protected` after a shared disk had stalled. An acknowledgement that was 100 ms late had made H unusable, also for the reply that it released. |
| A leaving node | Its speed does not count in the choice of the leader. | A move needs the staying replica to lead, also if that is slow. |

Not built: a group whose two replicas are both slow stays paired. A slow holder in the survivor's own rack is not detected during a rack cut, because only the other rack votes.

## Measurements

**Real processes:** 40 nodes on tmpfs of one shared 32-core host, with `--set storage.transfer_mb_per_s=1`. No quiet machine was free. The figures are the p99 of each second in ms, from a fault's third second on.

| Workload | Host's load | Healthy | Without the bypass (load 65 to 115) | With it | Twice the healthy p99 |
|---|---|---|---|---|---|
| `slow-machines` | 65, 28 | 1.3 to 3.4; 0.8 to 1.4 | 54 and more | 1.6 to 4.2; 0.8 to 2.0. The first second of each fault has 50 and 22. | Met by the median second in both runs |
| `slow-machines` | 60 and rising | 1.3 to 19 | | 8 to 552 | Not measurable |
| `starved-machines`, CPU, before the last change | 42, 22 | 0.8 to 1.8 | 16 to 38 | 7 to 15 | Missed |
| The same with the delay of ticks, and a smaller preload | 40 | 1.3 to 25 | | 7 to 11 for three seconds, then 2.3 to 5.6 | Not shown |
| `starved-machines`, links | 42, 22 | 0.8 to 2.0 | 18 | 1.8 to 3.3, and 12 to 17 for about 3 s in each run | Missed |

- **A starved node of the leader rack was never found.** Its peers send only in reply, while it runs, so its round trips were fast. It now reports a late tick like a slow flush.
- **The episode of a node with stalling links lapses now and then,** probably because its samples become rare or fall into the phases without a stall. The second episode has a longer exit delay. That was not analyzed.
- The links are cut for 20 ms of each 40. No run had real loss of packets. Credits had a p99 of 60 ms beside the slow disk, which is its pace.
- One run of `starved-machines` at a load of 70 to 115 had 26 episodes, 5 timeouts and a p99 of 100 to 600 ms. Whether the bypasses made that overload worse is unknown.

**A quiet machine,** one run each, after credits ceased to wait. The healthy p99 was 4 to 5 ms.

| Fault | First two seconds | From the third on | Credit p99 in the fault, healthy |
|---|---|---|---|
| `slow-machines`: +30 ms, and later +12 ms on another disk | 51, 7; 26, 7 | 5 to 8 | 12, 11 |
| `starved-machines`: CPUs | 18, 11 | 6 to 8 | 17, 13, with the links |
| `starved-machines`: links | 92, 19 | 10 to 14 for six seconds, then 5 to 6. It was 10 to 12 just before the fault. | |

The 24 ms of an earlier run were probably the first second of the second fault too. [The runs on separate machines](../cluster/full-size-0.7.md) have real losses.

**Simulated time**, with the real shard: `twinlog-sim benchmark --nodes 60 --groups 400 --rate 15000 --clients 7 --hardware dedicated --skip-checks --healthy-ms 20000 --starved-nodes N`.
A starved node has no CPU for a third of the time, in intervals of up to 20 ms. Each figure is one seed, in ms.

| Starved nodes | p99 without / with the bypass | Longest call in the rack cut that follows, without / with |
|---|---|---|
| 0 | 1.9 with it | 57 with it |
| 2 | 8.3 / 1.9 | 59 / 112 |
| 6 | 14.3 / 2.5 | 71 / 145 |

The last column is a cost: a slow node of the leader rack has handed its groups to the other rack, so a cut needs their elections, from a tail.

**600 nodes on 150 machines** without steal had no episode, which shows only that there was no false verdict ([the run](../cluster/full-size-0.7.md)).
On a host with a load of 130 on 32 cores, `slow-machines` had a p99 of 100 to 400 ms throughout, and exactly its two slow disks were bypassed.

## Where features meet

| Feature | Behaviour | Check |
|---|---|---|
| A failover | B takes over after A's failure at any step, also during the start, a renewal and the rejoin. In a rack cut either side can win the CAS: A with an ordinary tail, or B from H. | `bypass-start`, `-rejoin` and `-renewal` from every state, `bypass-cut`, `-takeover` |
| One copy with a tail | An ordinary epoch follows when B fails, and B then needs consent. | `peer_that_has_left_needs_consent` |
| A move or rebuild | A learner replaces B as after any tail epoch, through a fence without a holder. | Walks, `replicas_of_a_bypassed_node_…` |
| A forced recovery and its repair | It appends the tail as before. Credits rely on a retained tail in the other rack. | Walks |
| Backup and restore | Seals and reads of entries follow the tail. A restore accepts a bypass, and waits for two copies. | `credits_seals_the_backup_…`, a quarter of the random seeds |
| Retention | It follows the repair cursors, which pass what B has flushed. | The same test, `partner_keeps_a_credit_…` |
| A full disk | A full H seals the tail, and A takes another or pairs. A full B is fenced as today. | `bypass-outage`, walks |
| Access lists | No new call. | |
| A wrong clock | No rule has a clock. Detection uses one node's monotonic clock. | |
| The rolling upgrade | 0.6.0 cannot decode the entry, so no sample is sent and no epoch starts before format version 7. | The golden bytes, `no_node_is_bypassed_before_version_7_…` |

## What the checks found

The simulation ran 1,500 and 2,500 seeds of `--slow-nodes` on earlier commits, and 2,000 before the delay of ticks was added. About 1 in 200 fails, and none with a lost write or a wrong answer.

- Nearly all are small disks that [catch up in steps](../bugs/testing/seeds-that-miss-a-time-bound.md) and miss the time bound. Four of nine such seeds also fail without the bypass. Whether tails make that more frequent was not measured.
- One damaged survivor asked its former holders one after another, with a growing delay, and missed the bound. A bypass leaves more former holders.
- One repair was incomplete after both replicas of a group were wiped, and the checker found no cause for that. It was not analyzed further, and did not repeat in 360 seeds that wipe two of A, B and H.
- Six of those seeds lost A and H between B's flush of the first entry and the fence. B then waits for H's tail (B5), and needs a forced recovery, which the simulator's operator did not know.
- The check of X23 took the tail of a deposed leader for a part of the history, and is corrected.
- After credits ceased to wait, 16 of about 2,100 further seeds missed the bound for pairing, 14 of them with small disks. None had another violation.

The model:

All 16 scenarios `bypass-*` pass, with 1,177 to 9.4 million states. They restore A or B from a copy of the disk, A also with its marker or memory, clone A, revert H and restore the store.
Two were cut down because they did not finish in minutes: the clone of A is elected in the setup, and a restore beside a campaign has no rejoin. The long ones ran before the last small changes to the step-down and to the election.

- `bypass-memory-revert` found [a divergence](../bugs/rollback/deposed-survivor-keeps-reverted-entry.md) that any takeover had.
- One of 150,000 walks found a stall without a bypass, after two restores of the holder. The survivor had found the tail old, but still contested each election, and its terms voided the votes of its peer. It no longer does, and 300,000 walks then passed.
- The model's probe is always available, so only scripted tests show that a commit waits for a probe or an echo.
- A copy of H's memory runs only after a record has shown it, which is the pair's limit. A revert of B's memory is not modelled.
- The nine mutations of B1 to B5 each fail a scripted test.
