# Bounding the memory of producers

## Problem

The limits of 0.1.0 were counts: 1,024 producers with 16,384 results each, of up to 8 KiB. One producer with 9,000 appends of
1,024 balances made a snapshot offer larger than a frame, so its group never got a second copy again.

## Options

The figures are computed for the default budget, of which producers may count 62 MB, and 1,000 groups on a node.

| Option | Why not |
|---|---|
| An equal share for each group | 62 KB, or 640 results. One busy group has more than that in flight. |
| Results as rows of the key index | Bounded by design, but every blind append of the Rust client would write a row. |
| Refusing all at the limit | One producer that never confirms would stop the others for an hour. |
| Expiring the largest producer at the limit | It turns a retry into an unknown outcome, although a refusal would have lost nothing. |
| A share of the limit divided by the number of producers | Producers that arrive one after another get 1/2, 1/3, 1/4 of it, and that sum has no bound. |

Chosen: once half is used, a producer may hold a fraction of what is still free, in its group and on the node. That converges
below the limit in any order of arrival. A request that leaves only its own result always passes, and producers expire only if
such first results exceed the limit.

A follower cannot refuse, and can have more replicas than its leader, so each frame carries the sender's limits while they
are below the constant ones. Before `finalize-upgrade` frames have no such field, and only the leader's own limits apply.

A state of 0.1.0 that is too large is reduced by expiring producers, which is a command of version 1. Sending it in chunks would
have kept their results, but would also have kept the memory.
