# Nodes and copies that only seem to work

## Problem

The controller called a node dead if `GetNodeInfo` failed, which involves neither its shard nor its disk. A node whose
flushes hung was still `up` after 12 timeouts. Likewise, a node whose data files had been deleted counted as a copy.

## Who decides that a node has failed

| Option | Result |
|---|---|
| The node's own report | Needed for a hung disk, but a node that is cut off cannot tell that from a rack cut. |
| Any peer that suspects it | One isolated node would condemn all its peers. |
| Most of those peers that have another, healthy peer | Chosen. In a rack cut no reporter qualifies, and an isolated node qualifies for no vote. |

Two nodes that have only each other, and a single broken link, get no verdict. The placement gives each node four peers
where it can.

The first version found the hung node and then chose it as the destination of its own replicas, five times a second: the
planner had taken every node that answers for usable.

A timer that resets at each good poll never catches a crash loop. Failure time is now summed, working time takes half as
much off, and a new boot ID counts as a failed poll.

## Disk operations that hang beside the WAL

The age of a job says nothing, since a paced merge takes minutes. So each file operation is timed, which costs the WAL
thread two clock readings and four uncontended locks per flush. One that takes 10 s is reported to the peers as a stalled
flush. That needs no new field, works with peers of release 0.1.0, and moves the leadership at once. Draining such a node
would have kept two copies, but its leaders would have gone on failing reads.

## Missing files

Listing the directory finds them within a second, where the scrub takes hours. The seeded test caught one false alarm: on
a full disk, the WAL's expected size included a frame that was not written yet.

Without its manifest, a directory is of no use to the node, but may be to an operator. Deleting it at once could destroy an
only copy, and keeping it for ever could fill the disk that the rebuild needs. So it stays until every group has a leader.
