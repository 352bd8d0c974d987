# Repair and takeover from a tail

The rules are T4, T5 and T9 of [protocol.md](../../docs/internals/protocol.md#tail-replicas). A is the survivor, B its peer and H the holder.

## Problem

With retained tails, B and H together have every acknowledged write. But a takeover trusts H alone, and the first attempt (`a929bf9d`) was reverted: H,
reverted with its marker or memory to a tail without commands, let B lead without A's writes. A default must not trade an outage for a loss.

## Options for a survivor that has written nothing

These were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| An idle leader does not fence until its first write. | B then wins idle groups in every cut, and a rebooted A cannot resume alone. |
| The register says whether the epoch has a command. | Needs no trust in H. But each idle group costs a second CAS at a witness that may be saturated, and each of its reads a read of the register. |
| **H writes its node record before it acknowledges the first command.** | One write covers all groups of the node, and its stamp shares the command's flush. |

The earlier plan was that H only reads its record before it answers B. That misses a clone: the clone reads and answers, and the original then
acknowledges a command. So H writes after the seal. That still let the original confirm A's reads, so a tail without commands echoes a read round only after a read.

Costs: the first write of a group that was idle at its fence waits for one record write of H, and reads before it wait for one more round trip. These writes are not
paced, because that would delay a payment by the spacing. There is at most one per group and epoch. Their effect on the benchmarks was not measured.

The first draft queued H's replies. On paper, a slow witness then made A's 100 ms timer replace a healthy holder for all its groups, and a release waited for the
witness. So H answers at once with what it may confirm, and marks the acknowledgement as delayed.

## Tails with commands

A copy of H from after its last record, with marker or memory, looks exactly like an H that has received nothing more. If A is dead too, nobody else
knows, and only a durable trace of each commit would tell. That is R9, which tails replace. The pair has the same window, but without a takeover the group would
wait, so `shard.tail_takeover` is off and `cluster recover` gives the consent for one tail.

A clone of H would need no second fault, because A's link stays with the original. So H delays its first answer to B by half a period, and reads its record four times
per period. The original then finds out and rejects A, which fences again before B can vote. That is a timer, and the model does not check it.

## A rebooted peer

B had to be verified, because of this sequence: A's fence is delayed, A is restored, the pair commits, the fence lands, and B is restored too. After a lost rack B has always rebooted.
Once the epoch has committed, the register and A's record show that restore. So a tail stores its commit position, and a commit in the tail's own epoch admits any peer.
The same position lets B commit while it appends, which bounds its memory.

A rebooted H may run on a copy of its disk. A copy that has the tail's *seal* has all of it, so H saves the seal when A has failed and at a graceful stop.
If H loses power first, its disk equals a copy from before further appends, and only A would know of those. That tail stays unproven, and a forced recovery appends it.

## A time mark before the fence

An idle leader can log a time mark between a cut and its fence, which made the tail need `recover`. A read round before each mark would only narrow that window.
Instead the first append names the mark, and H does not count it. That is safe for T9, because no copy of the tail lacks the first append.

## `cluster recover`

The plan could have asked H. But only B knows whether the tail continues its log, and B has to seal the tail anyway to learn whether it has commands. So B reports the result in
its status, and the command only gives the consent. What follows is an ordinary election, which needs no retirement, no operator confirmation and no generation.

A fenced replica dials the holder throughout a cut. It is not reconciled while that holder is suspected.

## What the checks found

The model's walks first found two stalls, both errors of the model: a superseded copy of H never took over its record, and never read it by itself.

- Three new mutations survived at first. In the test of a cloned holder, the clone's rejection reached A before A tried anything, so the test could not fail.
- One walk in 115,000 found a wrong count of copies. A restored A committed a part of its tail that ended in a paired epoch, restarted, and took that part for replicated. It now commits only up to solo entries.
- In 4 of 2,500 simulator seeds, one I/O error on H made its tail old for good, and an intact A that had restarted was blocked. Only corruption does that now. After an I/O error H
  sends the tail's positions without entries, which is all that an intact A needs, and any other candidate asks again.
- `recover` planned a forced recovery for a peer that had just rebooted and had not read its register yet. It now waits up to 5 s for that.
- On a busy machine with a debug build, B appended a tail of 300 MB in about 5 s with 87 MB of resident memory, and `recover` took about 2 s for 500 groups.

## A crash after the fence of a withdrawn move

`WITH_LEARNER` with the budgets `Pair 1, CallTimeout 1` and the failover check shows it in 10 steps. The move's write times out, the learner needs longer for the withdrawal than
the witness for two calls, and the leader crashes after its fence. Without that fence, the first two faults alone would stall the group. From format version 5 the leader writes the old pair instead,
which `find_move_leader` does not count as a fence. The first attempt wrote it at once, and the model found the same outage while the old peer lacked the epoch.
