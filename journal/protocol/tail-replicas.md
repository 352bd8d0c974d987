# Tail replicas: the protocol

The rules are T1 to T8 of [protocol.md](../../docs/internals/protocol.md#tail-replicas).

## Problem

In 0.4.0 each batch on one replica waits for a flush, and then for a durable write of the node's record. The stamp must follow the flush,
or a power loss would look like a restore. In a rack cut that raised p99 from 7 to 17 ms, and to 130 ms with the call spacing of 600 nodes on etcd.

## Options

These were compared on paper, and only the third was built. The figures are estimates for a witness that is 1 ms away.

| Option | Commit path | p99 | Lost survivor disk |
|---|---|---|---|
| Relays aggregate the stamps | Flush, then a relay and a store write | 12 to 14 ms | Loses writes |
| A neighbour keeps the stamps | Flush, then the neighbour's flush | 10 to 12 ms | Loses writes |
| A neighbour keeps the entries | Two flushes and a probe, in parallel | 8 to 10 ms | Survivable once tails are retained |

Only a node that has the entries can work in parallel: after a power loss it returns those that the survivor had not flushed.

## Choices

The rules were first checked in an abstract model. The implementation differs from those rules as follows.

| First design | Now | Why |
|---|---|---|
| The epoch names the holder's node and boot ID. | It names node and disk. The boot ID is in each append. | A wiped holder answered "missing", which supported a restored survivor. A pair with one wiped and one restored disk loses nothing silently. |
| Any tail supports an unverified survivor. | One that is known to be old does not. | The same. Both changes cost a forced recovery if the survivor had only rebooted. |
| A seal is flushed. | It needs no write. | No later process accepts appends, and what a crash removes was never acknowledged. |
| A log is tail-bound by its history. | Each epoch's first entry records that. | Compaction and snapshots drop earlier epochs. |
| The leader compares a checksum. | The holder does too, and followers get only what it has confirmed. | A reverted leader would mix its entries into the tail or the peer's log, where only positions are compared. |

For the last row, a holder trims only up to the last committed command, and an idle leader of a tail epoch postpones its timestamp entry by up to an hour.
A rack cut makes that entry due at once, so the first version never resumed a group in the simulator. The takeover still fails after a change
of holder, whose tail starts behind the peer's log, and after a trim or an expiry.

Dropped:

- Leaving the holder out of the register. The survivor's own log names it, but a peer or a survivor on an older copy needs the register.
- A message that deletes a tail. It can be lost, so the holder must read the register anyway.
- Promoting a learner after a release while a new store has no register. It was built, but a new learner cannot start without a register either.

## What the checks found

No run lost a write, but a model-run review found a loss that the walks had missed: after a forgotten fence had landed, its intact tail elected
a restored *peer*. The runs found these stalls:

| Found by | Stall | Fix |
|---|---|---|
| Walks | The tail was released for a peer that did not know yet that it was a member. After a reboot nobody could vote for the survivor. | The peer must have the epoch first. |
| Walks | The peer contested an election, and was then ruled out by the register. | The survivor asks again once the witness has rejected it. |
| Walks | The peer had an entry that the rebooted survivor had not flushed, and withheld its vote. | Compare epochs only. |
| `tail-rebuild` | A rebuilt register named the follower in the leader's epoch. | The leader fences another epoch. |
| `tail-memory-reverts` | A reverted leader halted on its follower's acknowledgement, and kept its log. | It becomes old. The first test for that also fired when the peer had taken entries from the tail. |
| Simulator | A blocked survivor and its peer repeated one vote every 0.3 ms. The model's shard acts once per round, so it cannot see a busy loop. | Do not ask again for a vote. That exposed a duel, so a candidate no longer backs off for a peer that has voted for it. |

The model excludes three cases that need a second rollback or a lost store. All are limits of a pair too:

- A fence lands after its leader was restored and the pair has committed again, and that disk is then restored once more.
- Survivor and holder are both restored. A holder also forgets at its next restart that its *missing* tails are old.
- The operator's command creates a register from its earlier reports after the new store was emptied.

## A survivor that fails without a write: built, and undone

`a929bf9d` let the peer take over by default if the tail has no command that it lacks. The review found two losses in it. One is fixed. In the other, the holder is
reverted with its marker or memory to its empty tail while the survivor is unreachable, and the peer leads without acknowledged writes. 0.4.0 waits there, so the
commit is reverted: it traded a loss for an outage. It also made every fenced replica dial a holder in the other rack throughout a cut.

The next attempt should make the holder read its own record before it vouches for a peer, which ends the case of an old memory image. It should also write its record
after a tail's first command and before that commits, which ends the rest. Stage 2's takeover needs the first of these too.

## A reboot during a witness outage

A rebooted replica waits for the register although it reaches its peer. That cannot be relaxed. Compare two runs after a cut. In one, B reboots. In the
other, B wins at the witness, commits alone, and is restored from a copy from before the cut. The state of A and the disk of B are then identical, as
`only_the_register_tells_a_rebooted_follower_from_a_restored_survivor` asserts. A rule that resumes the first run overwrites acknowledged writes in the second.

## What retention still needs

`Replica`, `Holder` and the model have backfill, `TailUse::Repair` and `TailUse::Takeover`. No node uses them, because `Holder` keeps entries in memory.
It must keep only their positions, and let its caller read the entries for the reply to a seal.

An exhaustive scenario with a clone and one campaign did not finish in 10 minutes, so only a scripted test covers clones.
