# A slow machine leaves the commit path

A is the leader, B its slow peer, and H the holder. **State: the rules B1 to B5 are in `twinlog-consensus` (`replica/bypass.rs`) and are model-checked. No node starts such an epoch yet.**
[What the shard still needs](#the-shards-part) is the plan for that, and the rules move to `docs/internals/protocol.md` with it.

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
T1 to T11 apply, with these differences.

| Rule | Content | Why |
|---|---|---|
| B1 Start | A flushes the first entry and so does H, then B gets and flushes it, and only then A fences. The tail adopts no earlier one. A change of holder and a renewed fence start another bypass epoch. | B knows every such epoch that the register can name, without a flag in the register. The tail's base is in B's log, so no backfill is needed, and a renewed fence trims the tail. If B had the entry first, it could wait for a tail that does not exist, or refuse its vote to an A that has lost the entry. |
| B2 Commit | B's echo of a read round that started after the append replaces T2's probe, and whichever comes first counts. B echoes before its flush. The tail has no gate (T9). A read needs H's echo, and either B's or a read of the record. | Promise 4 accepts the peer or the witness. The probe covers a starved B, and the echo a distant witness. Declines and repeats need R8, so reads must not need the witness either. |
| B3 Two copies | After the fence, the entries that B has flushed count as two copies. | R7 withholds that because the register elects A on any old disk. Here it does so only after A has appended the tail (T5). |
| B4 Takeover | B takes over from a complete tail without consent, if its log ends in that epoch. H writes its record first, but does not wait for half a period. A verified B also accepts a released tail. When B fails, A fences an ordinary epoch. | A verified B would have flushed any paired epoch after the release, so A may fail during the rejoin too. |
| B5 Restored store | If the register is from before the epoch in which a verified B's log ends, B seals and appends that epoch's tail before its election. | A probe would show a restored store, but an echo does not, and a pair loses nothing there. |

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

**The trade of availability:** if A and H fail together, the group waits for one of them. A pair would continue on B. They are in different racks.

## The shard's part

| Condition | Plan |
|---|---|
| Detection | Each leader's node compares a peer's acknowledgement time with the median of its other peers and holders, and enters at twice that plus 5 ms for 200 ms. That covers disks, CPUs and links. General overload raises the median too. It enters only if a holder in B's rack is fast and either the echo or the probe is. |
| Leaderships | Peers report their verdict to the slow node. With a majority of its peers it lowers its `LeaderRank`, and R15 hands its groups over. R15 needs a pair, so the handover precedes the bypass. |
| Share | A node bypasses at most a quarter of its peers, and none while its own peers call it slow. The controller publishes the slow nodes, and no further node enters above 2% of a rack. |
| No flapping | Pair again after 2 fast seconds, doubled at each entry within ten minutes. B's flushes go on, so A keeps measuring. |
| Lag | Beyond a bound on B's lag, or once the tail is not retained, admission slows down to B's pace. A renews the fence when the tail is large. |
| `min_copies = 2` | `expects_two_copies` holds while `is_bypassing_peer`. The reply waits for `two_copy_index`. |
| No witness | `check_record_progress` and the proof of a read skip the record while the echoes arrive (`is_read_echoed`). A holder must stay eligible in a witness outage. |
| Retention | A sweep's probe waits for B's flush of the commit index at its start. The sweeps must be paced: restarting each at once raised the CPU time of the prototype by 15%. |
| Failure of B | `fence_failed_peer` also runs in a bypass epoch. `RecordPurpose::BypassTakeover` gets no delay. |
| Moves | The controller treats `bypassed` as a state of its own, and moves replicas after ten minutes. |

## Where features meet

| Feature | Behaviour | Check |
|---|---|---|
| A failover | B takes over after A's failure at any step, also during the start, a renewal and the rejoin. In a rack cut either side can win the CAS: A with an ordinary tail, or B from H. | `bypass-start`, `-rejoin` and `-renewal` from every state, `bypass-cut`, `-takeover` |
| One copy with a tail | An ordinary epoch follows when B fails, and B then needs consent. | `peer_that_has_left_needs_consent` |
| A move or rebuild | A learner replaces B as after any tail epoch, through a fence without a holder. | Walks |
| A forced recovery and its repair | It appends the tail as before. Credits rely on a retained tail in the other rack. | Walks |
| Backup and restore | Seals and reads of entries accept a tail. No gate delays a seal. | With the shard |
| Retention | Needs the sweeps above. | With the shard |
| A full disk | A full H seals the tail, and A takes another or pairs. A full B is fenced as today. | `bypass-outage`, walks |
| Access lists | No new call. | |
| A wrong clock | No rule has a clock. Detection uses one node's monotonic clock. | |
| The rolling upgrade | 0.6.0 cannot decode the entry, so the shard may call `bypass_peer` only at format version 7. | The golden bytes |

## What the checks found

All 16 scenarios `bypass-*` pass, with 1,177 to 9.4 million states. They restore A or B from a copy of the disk, A also with its marker or memory, clone A, revert H and restore the store.
Two were cut down because they did not finish in minutes: the clone of A is elected in the setup, and a restore beside a campaign has no rejoin. The long ones ran before the last small changes to the step-down and to the election.

- `bypass-memory-revert` found [a divergence](../bugs/deposed-survivor-keeps-reverted-entry.md) that any takeover had.
- One of 150,000 walks found a stall without a bypass, after two restores of the holder. The survivor had found the tail old, but still contested each election, and its terms voided the votes of its peer. It no longer does, and 300,000 walks then passed.
- The model's probe is always available, so only scripted tests show that a commit waits for a probe or an echo.
- A copy of H's memory runs only after a record has shown it, which is the pair's limit. A revert of B's memory is not modelled.
- The nine mutations of B1 to B5 each fail a scripted test.
