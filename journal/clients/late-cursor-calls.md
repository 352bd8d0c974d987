# Late cursor calls

Clients and forwarding nodes repeated cursor calls as if they were idempotent. Each is by itself, but a late attempt undid a later call: four scripts showed that.

| Option | Why not, or why |
|---|---|
| An epoch for each name in the replicated state | It needs a new command format, and tombstones that any reader can accumulate. |
| A tombstone for a fixed time | It refuses a legitimate commit after a deletion, and does nothing for rewinds. |
| A deadline in the request | It relies on the client's clock, and an attempt is late as soon as another one has succeeded. |
| **A version in the leader's memory** | Chosen. Nothing is stored, and a new term invalidates all versions. |

The first attempt has version 0. If it would change the cursor, the leader refuses it with the current version, and the sender repeats the call with that. A rewind or a
deletion supersedes every earlier version of its name, and a commit those of rewinds and deletions. So only a sender that still waits can change a cursor. A call that changes nothing
needs no version, and supersedes the others too.

Versions are not cached between calls. That costs a round trip for each commit, without a write. In return, a second refusal in one term means that another call has
intervened. If an earlier attempt is unanswered, the call then ends with an unknown outcome instead of applying twice.

What remains:

- A new leader does not know the earlier changes. A call that is still pending, and whose reply was lost, can apply a second time after a failover, and so after a concurrent call.
  Both calls overlap, so the resulting cursor is that of a legal order, and only a reader between them sees the first application. Ending such a call with an unknown outcome would fail each commit
  that is in flight at a failover, and its caller would repeat it to the same effect. That was not built. `deletion_with_an_unknown_outcome_applies_once_across_a_failover` is expected to fail.
- A stub that sends no version is protected between the nodes, and against a pause of the node that it calls. A delay on its own link cannot be told from a new request.
