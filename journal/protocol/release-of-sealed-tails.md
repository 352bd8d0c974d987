# A pair leaves its tails without the witness

## Problem

A pair may commit only once no register can name an unreleased tail of its log (T7). Only an append to an open tail could release it. So after a seal, a failed fence
or a change of holder, two connected replicas waited for the witness, against the promise that they serve when either returns. Model testers showed the first two.

## Options

| Option | Result |
|---|---|
| A replica that has read a later term and an earlier `last_epoch` knows that its fence is dead. | Not built. It covers only a leader that the register has deposed. One that its peer's term deposes has read nothing. It remains only as the rule for a replica that the witness elects. |
| Reopen a tail that a timeout has sealed. | Not built. A seal on the disk says that every copy has the whole tail. |
| Elect the deposed process by its peer first, and release as the leader. | Not built. A process that was reverted with its memory would fence before any holder had compared its checksum. |
| Let any elected leader release the tail that the register names. | Not built. A pair could then commit behind a fence in which the survivor [has resigned](../bugs/tails/restarted-survivor-waits-for-holder.md), and a copy of that disk would lead without those commits. |
| The process that has started a tail can have it released later. | Built. |

A seal forbade the release because a candidate may hold the reply "not released". The holder process knows who has asked. The leader itself is harmless, and so is the peer process with which
it pairs, whose evidence ends with the next change of its log. Any other process may be a clone. A restarted holder does not know, and refuses.

`Released` is a message of its own. An acknowledgement would commit entries that T9 withholds, and release 0.5 would act on it.

## What the checks found

The model now requires a commit without the witness from every state of two scenarios. That found three stalls in the first version:

| Stall | Fix |
|---|---|
| The peer asked for the tail before its first append had arrived, so no session recorded the reader. | The holder also remembers who has asked for a missing tail. |
| The peer had an equal log, contested each pre-vote, and needed the witness itself. | The process that has led the epoch wins the tie. |
| The peer took over from the tail, and the witness failed between its vote and its fence. | None: see the fourth option. It takes a fence, the silence of the survivor, and an outage that starts within one round trip. |

The simulator's `--rejoin` met that last limit in 1 of 1,200 seeds, and no other stall. `takeover_that_a_witness_outage_interrupts_ends_with_the_return_of_the_survivor` is its expected failure.
A restart of the survivor or of its holder in an outage still waits for the witness.
That takes three faults, and its fix would need the readers and the checksums on the disk.

An exhaustive scenario with a clone beside a release did not finish in 4 minutes, so a scripted test covers that.

A walk found that a release created a verified tail on a holder that knew its disk to be old. A missing tail there now stays missing.

Another found that the model's oracle called a survivor electable that had seen its tail released, after a restore of the holder had lost that tail. The oracle now knows of that reply.

## Cost

Two messages of format version 6. A leader asks 200 ms after the start of an epoch at the earliest, so a healthy witness makes the request needless, except for a sealed tail beside a caught-up peer.
A copy of a holder's disk from between the seal and the release looks complete. That loses writes only together with an old copy of a replica, which is the limit of a pair.
