# Access lists

## Problem

Every `client` certificate could overwrite every balance.

## Decisions

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| Where the lists are | In the cluster metadata, each with the version of its last edit, so that a merge restores a withdrawal that the witness has lost | In a group: its outage would stop all checks. In files: no command could confirm a change. |
| Who checks | The node that has the client's certificate, in `authorize_call` | The leader: every forwarded request would carry a name and a role. The price is that a command must reach every node, and fails otherwise. |
| The key of a hold, which only the leader knows | The first node adds the allowed prefixes to the transfer | A `Get` before the capture: the hold can be replaced between the two. |
| Other keys in a `Read` | A placeholder with the offset, in the form of a system record | Omission: readers count records to find the next offset and to detect gaps. Denial: a team could not consume its own keys. |
| A `Scan` wider than the grants | Denied | A filtered result would look like a complete trial balance. |
| The last grant | The empty list stays, and only `reset` removes it | Removing it would widen the rights. |
| Idempotency keys | Shared by all names | A scope per name would apply a retry again after the first grant, or under a new name. |

`credit` and `debit` allow plain adds, which create and destroy money. So `transfer-in` and `transfer-out` exist too.

An unrestricted append costs one or two lookups in a map that is usually empty. A restricted one also compares each key with the name's grants.
