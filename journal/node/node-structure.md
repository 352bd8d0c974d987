# Owners for the node's state

## Problem

Every task of the node held `NodeContext`, whose 14 public fields made it the center of an import cycle of 23 files. `MetadataCache` also polled and wrote the
witness, so any reader could write. Three functions of the mount check each decided whether to reject a directory.

## Decision

`docs/internals/architecture.md` lists the owners. The peer transport reports through a callback, which removes its cycle with the event type. Routing moved above
`forwarding/`, which now only holds links. `LogBackend` still bundles what a call needs, but only `grpc/` sees its fields.

`classify_disk` decides on mounts only. Extending it to the restart marker and the rollback counter was rejected: `DiskStatus` is stored for each replica in the WAL and
the manifest, and the counter is checked for as long as the node runs. The simulator has no mounts, so it does not call the function, which has a table test.

| Change | Lines added | Lines removed |
|---|---|---|
| Owners in `twinlog-node` | 1,889 | 1,509 |
| `classify_disk`, with its test | 196 | 91 |
| The cycles of `twinlog-net` | 130 | 110 |
| Releases before 0.4, and `Backoff` | 124 | 121 |

So the crates grew, mostly by imports and constructors. The recognition of 0.1 and 0.2 by their user agent stays, because it is what rejects them: such a node
would forward an append without its idempotency key.
