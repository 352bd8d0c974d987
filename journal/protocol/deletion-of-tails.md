# Who may delete a tail

A holder deleted its tails when the register named a pair or a later generation. Neither shows that another disk has the entries: a pair can have lost ranges,
and a forced recovery can omit a tail. Three losses came from that. Only the leader knows, so the holder now asks it (`DeletionQuery`), and silence keeps the tail.

| Option | Result |
|---|---|
| Reuse a replica's removal query | Needs no new message, but its answer names no tail, and a node can have a replica and a tail of one group. |
| Copy an outdated tail into an archived replica | Needs the tail's size again, on a disk that may be full. |
| A durable flag for an archived tail | A change of the disk format, for a fact that the generation already shows. |
| A tail of an earlier generation *is* an archive, until a leader finds it in its log | Chosen. |

Costs:

- An archived tail takes tail budget, and keeps the shared files that it spans.
- An appended tail is listed as an archive until the recovered group has two copies. It stays one at format version 5, or if a trim has dropped its epochs from the leader's log by then.

## The model

Until 0.7.0 the model still ran the rule that this replaced, from a method that no node called. It now runs `delete_outdated_tails` and sends `build_deletion_queries` through its network, as a node does, so a query and its answer can be late, repeated or lost.
A new property requires that no tail is given up while it has a committed command that a forced recovery has dropped. `tail-deletion` catches an answer before the backfill. An answer for an abandoned tail fails only a scripted test, and none of 4,000 walks.
The shard's further reasons to keep a tail, damage and racks, only withhold an answer.
