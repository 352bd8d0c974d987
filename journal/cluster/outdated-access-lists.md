# Access lists on a node with outdated metadata

The node to which a client connects checks its calls. In 0.5 it used its saved metadata, so a full disk or a cut from the witness kept a withdrawn grant in force without a time limit.

| Option | Result |
|---|---|
| The leader checks the forwarded name again | Not built. The outdated node can be the leader itself, and `Consume` reads for many names with one client. |
| The leader refuses a node with older lists | Not built. It has the same gap, and every edit would fail calls of unrelated names for a moment. |
| Refuse restricted names while the store is unreachable | Not built. An outage of the witness would stop payments, and an outdated node does not know of a name's first list. |
| Adopt the whole metadata from other nodes | Not built. It does not help a full disk, and placement would no longer come only from the store. |
| Keep the newest lists in memory, from the store or from other nodes (chosen) | Covers each path through the node, and needs no new message. |

A node asks three nodes of each rack every 2 s while its poll of the store has failed or taken 0.5 s. A peer that reports a newer version starts such a poll.
After a start, it refuses clients until the store or a node has answered. Without both it could serve no call anyway.
A node with an empty disk takes a restored store for current, so it makes one round before it adopts its first metadata.

Lists in memory do not outlast a restart, so a command still waits until every node has saved them, and fails otherwise.

## What remains

In the first two cases the command has failed and named the node.

- A node that was paused or cut off applies the previous list until its next poll or round of requests.
- If all the nodes that answer have missed the edit too, the node applies the previous list until a later round reaches another.
- A node with an empty disk and a restored store applies that store's lists if no node with later ones answers its first round. It cannot tell that from a current store.
