# What an operator sees of a fault

**Problem.** In a trial of 0.6.0, `/readyz` needed a client certificate, the status showed every node `up` in a cut, and the log sampled one slow write per 10 s without its ID.

## The stages in a reply

| Option | Verdict |
|---|---|
| Four times in every `ReplyHeader`, as first proposed | Rejected. The flushes and the witness call run in parallel and cover many entries, so their times need state in each group, and every fast reply would grow. |
| Infer the stage from what ended in the same iteration | Rejected. A busy node ends a flush and reads frames in most iterations. |
| **Record the input that commits the entry** | Chosen. A replica commits within the step of its last missing input, so one field of the node names the critical stage. A fast reply gains a null pointer. |

A peer's time includes its flush and the network, and that peer's `wal_flush_seconds` separates them. A decline has no stages. The command line prints them only with `--json`, because programs compare its text.
A leader replaces a holder that is 700 ms late, and the reply then names the witness, whose record ended the wait. So the test delays the holder by 40 ms.

## The status and the health port

A rack is cut off if no node that answers has a healthy peer there. The duration is the median silence: the minimum would restart with any node, and the maximum would be that of a node that died earlier.
The health port's callers are anonymous, and the reasons of `/readyz` name nodes and groups, so it sends only status codes. No container image or manifest was written, because no container engine could test one.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The election counts as `lookup_us`. A commit by the fence names the witness. |
| One copy with a tail | The holder and the witness are stages, and both are tested. |
| A move or rebuild | A frame from any node but the peer counts as a holder's. |
| A forced recovery, backup and restore, retention, a full disk | None: nothing is stored. |
| Access lists | A reply shows a node ID, which every client has from the metadata. |
| A wrong clock | All times are monotonic. |
| The rolling upgrade | A node of 0.6.0 sends no stages, and drops them when it forwards. The status needs no new field of a node. |
