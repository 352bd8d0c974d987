# Deltas of the metadata

## Problem

Every node downloaded and wrote the whole metadata for each edit. Replacing one node of 600 made the witness send 553 MB and the nodes
write 759 MB, and both grew with the square of the cluster. Draining 10,000 nearly empty replicas took about 220 s.

## Design

A delta holds the items whose version in `EditHistory` is above a base, so any copy of the metadata can create any delta. Its receiver
compares the checksum of the result, and otherwise takes the whole metadata. So a merge, a rebuild or a restored store needs no rule of its own.

| Path | Mechanism |
|---|---|
| Witness to node or command | Each upload has the deltas of its last 1, 4, 16, 64 and 256 edits beside its chunks. They are deleted with those. |
| Command to node | The last edit, then the delta from the node's version, then the whole. |
| Node to disk | One cumulative delta beside the node file, which is rewritten when the delta reaches a sixteenth of it. |
| Node to client | `GetMetadataDelta` |

A node writes the whole copy for an edit that concerns it. If the delta could hold the move of one of its groups, its loss would let the
node create that group's initial replica again. After an unrelated edit it polls at most once a second, although its peers report each version.

## Options that were rejected

- **A log of deltas as the stored form** saves the editor's upload. But it needs snapshots and their garbage collection on three stores, and one lost key would lose the metadata.
- **Deltas in the head** make every idle poll larger.
- **Not writing unrelated edits.** After a power loss and the loss of the store, an added or removed node could be on no disk.
- **Only a node's own part in memory.** Every node forwards any call, and `rebuild-store` needs a whole copy.

## The drain

One run each on a busy machine, 8 nodes and 40,000 groups:

| Change | Seconds |
|---|---|
| An empty group counts as 1/16 of a move | 65 |
| And the leaving node transfers its leaders without the limit of 80 per second | 31 |

We expected the edits to be the limit, and after the first change it was that rate. The fraction is now 1/32.

## The cost of adopting an edit

A node made three copies of the metadata per edit, encoded two for their checksums, and hashed 80,000 node IDs with SipHash. It now makes one copy and one checksum. With 300 nodes and
40,000 groups on a busy machine, a move then grew each heap by 2.0 MiB instead of 8.3, and took 6.7 s of node CPU instead of 9.9. The command took 1.2 s instead of 2.6, which includes its parallel decoding
of the reports, one round of them less, and a shorter first wait.

At 2,000 nodes the move still took 4.2 s and 68 s of node CPU. We suspected the final push to all nodes. The move of one group now omits that above 256 nodes.
That gave no measured gain: the next run took 5.8 s and 96 s, on a host that withheld much CPU time and with a low priority of the nodes (`design-size.md`). Peers spread the edits to all nodes anyway.
A cost independent of the cluster needs a persistent structure in place of the generated message, and an incremental checksum. That is not built.

## What remains

- Memory per node, and its CPU time per adopted edit, are still linear in the cluster. So are the editor's upload and the write of a concerned node.
- On MinIO each check of the head is three requests, and their HTTP headers dominate. Replacing one node of 100 made it send about
  1.9 MB beyond its idle traffic, which is 11 MB at 600 by extrapolation. The three edits of the node list are still pushed to every node.
