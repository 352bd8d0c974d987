# The record of a node (R17)

## Problem

R10 compares a disk with the restart marker and with the registers, which hold no log index. Four things left no trace,
and each lost acknowledged writes on real processes or in the model: a survivor that reboots onto an old copy, two old
disks, a copied node, and a store that goes back in time. The starting design was one key per disk, with a counter and
a boot ID, written every few seconds.

## What the starting design lacked

| First design | Problem | Now |
|---|---|---|
| Check the record once per period | A fenced node that resumes from a pause takes the restored register within milliseconds, long before its next check. | Every batch of register calls reads the record in the same request. A read after the batch would have added a round trip to every failover. |
| Tell peers of a lost store in a frame | The node that needs to know is the one that is cut off from the survivor. A node with wrong witness settings would also have alarmed the whole cluster. | The node deletes the store's identity key, which every batch reads too. A wrong store has no identity, so it is neither written nor revoked. No frame changed. |
| A counter and a boot ID name a write | Two machines that were cloned with their memory write the same pair, and each takes the other's write for its own. | A nonce from the monotonic clock, and a list of the stamps that may still land. |
| Whoever finds a foreign value stops | An old clone starts, takes over, and stops the survivor that has the only copy. | The newcomer watches first, and yields for good once it sees the record advance. |
| A foreign value makes the disk old | Booting the wrong snapshot once would make the right disk old for good, which 0.1.0 survives. | A takeover names the stamp that it displaced. That disk is only unverified where its log ends in a solo epoch. |
| Write on a timer only | A copy of a stopped node looks current for one period after the next start. | A process writes before it calls a register, and sooner after an acknowledgement on one copy. |

The stamps could have been WAL sequences, without any new state. But detecting a restored store needs the *confirmed*
value on disk, and an old disk that runs on without the store passes the store's sequence. A file beside the WAL could
be newer than the WAL in a copy that is not atomic.

## What the model check found

The model runs the real keeper on two machines. All three defects were in the first version that I thought was right.

| Steps | Run | Fix |
|---|---|---|
| 16 | Write 2 times out, and write 3 is sent. 2 lands and is confirmed. The store returns to 1, and 3 lands on it. The counter has grown, so nothing shows. | A record names the counter that it replaced. |
| 18 | The same writes land in the other order. The node sees the gap, but the next reading looks intact and clears the alarm. | The alarm stays until the identity is deleted. |
| 23 | After an old disk and a restored store, a late write of the earlier process gives a reading that is older than the node's newest. It passed on its counter. | Such a reading passes only with the stamp that the node knew when it sent the batch. |

Refusing every overtaken reading would be simpler. I expect a record write to overtake a batch often in a storm, which
would cost its groups a round trip, and did not build it. So a batch that is delayed across a restore can still pass.

A fourth counterexample was the intended exception for a store that refuses writes. It counted proposals, so two failed
writes were enough. It now counts failed writes.

## Attested nodes and generations

My first version let each solo leader read its register once per period. The simulator's rack cut test requires that a
settled cut makes no register call, and failed. That property is worth keeping at 40,000 groups. Now the recovered leader
records its generation in the metadata, and a node with solo leaders polls that once per period: one read per node. The
same entry keeps a generation from being used twice.

## Full disks

The simulator's small disks went back and forth between full and not full, and the periodic writes use WAL space that a
trim needs. A full disk takes no appends, so the periodic writes now end there.

## Costs

| Cost | Size |
|---|---|
| Healthy write path | Nothing per write. Per loop iteration a few comparisons, and per period two small WAL writes. Not benchmarked by itself. |
| A batch of register calls | Two more reads, so 125 calls instead of 127 fit an etcd transaction. |
| A start with a marker | A read, a flush and a write before the first register call. |
| A start without one, after a crash | Until the record is two periods old. A real reboot takes longer than that with the CAS service and etcd. |

In 6,000 simulated seeds, 5 did not converge. All had tiny disks without space, as had 9 of 6,000 seeds before R17.

## An old copy that overtakes the right disk

The record made the right disk only *displaced*, but the restart marker still made it old. The copy writes two WAL records per
period, so its marker soon passes the right disk's sequence. On real processes, a survivor then needed a forced recovery
after 25 s on the wrong copy, unless the operator rebooted in between.

| Option | Result |
|---|---|
| A process on an old disk leaves the marker alone | It must write the marker as soon as a peer has refilled one of its groups. Not built. |
| Keep the marker that the old copy replaced | There is none if the machine was booted from the copy, which is the likely case. Not built. |
| Treat every disk that is behind as unverified, and rely on the record | Two old disks during an outage of the store would go undetected. Not built. |
| Keep the disk's starts after the marker (chosen) | A sequence has one writer, so a disk whose last frame has another one is no earlier state. It counts as after a reboot. |

Release 0.1.0 refuses a longer marker, so only format version 2 writes the starts.
