# Verdicts that no delay can produce

## Problem

Release 0.2.0 added checks that stop a disk, a store or a witness process until an operator acts. Five of them stopped a
healthy cluster on real processes. Neither the model nor the simulator had seen that. The model's counters end at 5, simulated
faults lasted seconds, and both took every reply for the store's. The simulator now stalls writes for three hours and has a
proxy that hides values, and the model has a proxy that repeats writes and answers with any earlier value.

## A stall of 220 s made every disk old

The WAL kept 64 unconfirmed stamps. The oldest was dropped, and was the one that landed.

| Option | Result |
|---|---|
| Send the last stamp again once the list is full | Not built. A late duplicate can repeat a value that a restore has undone, which hides the restore. |
| Store a range of counters with one nonce | Not built. Two clones of one memory image would own each other's writes. |
| Rewrite the stored value, to void the writes in flight | Not built. It needs a write, and the store takes none. |
| **Drop nothing, and wait one more period per 64 attempts** | Chosen. The list grows with the square root of the outage, by calculation to 680 stamps in an hour and 3,300 (43 KB) in a day. The next attempt is then up to 52 s away. |

## One 404 revoked an intact store

Checking the body for `NoSuchKey` fixes that proxy, and also stops its 404 from counting as a probe. It does nothing about a
cache that returns an earlier record, and neither would a second read or a waiting time. Any read can be answered by someone
else, but a conditional write cannot succeed on a value that the store does not hold. So an outdated reading now only triggers
such a write, and the verdict follows from the mark that it leaves. A real restore is revoked one round trip later than before.

## Node records filled etcd

| Option | Result |
|---|---|
| Refuse an etcd without compaction at `cluster init` | Not built. No call reports the setting, and a new etcd has not compacted yet either way. |
| Write fewer records | Not built. It widens the windows of R17, and the quota is only reached later. |
| **The nodes compact** | Chosen. A node compacts only if the revision of two minutes ago still exists, so many nodes need no election. |

Compaction covers the whole etcd, so `keep_etcd_history` turns it off for one that is shared with clients of old revisions.

## A forgotten prefix rebuilt a healthy store

An empty prefix looks like an emptied store. Comparing settings would fail on two names for one endpoint. The command instead
makes every node write to its own store, and looks for those writes. If the store is really lost, the nodes write nothing, so a
node also refuses a pushed identity that its own store lacks.

## A power loss of the whole site

MinIO lost its last seconds, the nodes rightly revoked it, and every rebooted replica waited for a register that only a paired
leader could create. A forced recovery of each group would have copied one rack's data again. Now the command creates the
register from the reports of both replicas. The model check found three stalls in my first version, and no loss:

| Steps | Run | Fix |
|---|---|---|
| 23 | The register named the better replica alone in a paired epoch. That leader could never record the pair, which needs a later epoch. | A paired epoch names both. |
| 6 | An unverified candidate got its peer's vote while the register was missing, could not use it, and never asked again. A simulated proxy caused the same stall in a new cluster (seed 41), so 0.2.0 has it too. | It asks again when the register becomes valid. |
| 26 | The same with the voter, which had refused (walk 50,550). | It tells the candidate, as after its first read. |

The exhaustive search with a fence and an election together did not finish in 7 minutes, so only the random walks mix them.

The first version resumed any group that the remaining register did not contradict. A survivor on an old disk then served an old
balance in the same generation, where 0.2.0 had required a forced recovery.

| Option | Result |
|---|---|
| Always require `--disks-are-current` | Not built. Every power loss of such a store would need the flag, so operators would learn to pass it unread. |
| Start a new generation | Not built. It is a forced recovery, which copies a rack's data and invalidates every consumer's offset. |
| **Require the flag, unless everything shows a power loss** | Chosen. Both logs end in one paired epoch, and the store is within eight records of every running node's disk. |

A restore of the whole site from copies of one moment leaves the same bytes as a power loss at that moment, so no check tells them apart.

Two rebooted witness processes still wait for the third by default, because one of them may be an old copy. The flag that attests
a directory names a hash of its vote and log position, so it expires when the process takes part again.
