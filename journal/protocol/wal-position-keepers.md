# Other nodes stand in for the record during a witness outage

## The problem

A pair commits without the witness, and a node proposes no stamp while the store does not answer. So every copy of a disk from an outage passed R17, however long the pair had run on.
`pair_reboots_onto_unrecorded_copies` shows that with two nodes, and `other_nodes_show_unrecorded_copies` showed it with four.

## Options

| Option | Result |
|---|---|
| The peer writes the node's stamp into its own record | Rejected by reading: no stamp follows the start of an outage, and the peer lacks the store too. |
| Keep proposing stamps, and give them to other nodes | Rejected by reading: no proposed stamp may be dropped, so the saved state would grow with each outage. |
| Peers remember the highest WAL position, like a restart marker | Rejected by reading: a disk that was once old stays behind that position after its repair, so a node that returns later would make it old again. |
| **A WAL position that names the last confirmed stamp** | Built. The next confirmed record makes it obsolete. Only a process that may commit sends one, so a copy that waits for the store cannot make the original old. |
| Wait for each keeper without a timeout | Rejected: after a power loss, one lost node would stop the groups of three others. |
| A third flush before each paired reply | Not built. It closes the window for two restored disks, and needs a keeper in each rack, whose replacement the witness must order. |

The result is the same state as after `--old-disk`, which is safe at any start. So no rule of the model changes. The simulator has no keepers, because they are outside the shard.

## Cost

- No call while the store confirms the records. In an outage, each node whose WAL grows makes three calls per period, and replaces a small file about as often.
- One uncontended lock per iteration of the event loop.
- After a reboot in a cluster of three or more nodes, a keeper that is down delays the start by 2 s.

## What remains

The window of a pair is now up to two periods instead of the whole outage, unless no keeper with a later position answers within those 2 s. A machine that resumes from a memory image asks no keeper.

No protocol removes the window for every set of restored machines, whatever the number of nodes. Take the machines, the witness's included, whose state changes between the arrival of a write and its acknowledgement.
If all of those are restored to that arrival and the site then loses power, each disk equals that of a site which lost power at the arrival. That site must resume without an operator, and so resumes without the write.
A protocol can only enlarge that set. With two nodes it can add only the witness, which the requirements keep out of a paired commit. With more nodes, the last option above would raise the number of restored machines from two to three.
