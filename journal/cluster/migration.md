# The migration of formats 1 to 3

A node runs only at format versions 4 and 5. `StoredVersion` selects a decoder, and `ClusterVersion` what is written or sent.

## Problem

From version 4, a manifest names a WAL file only after a frame in it is durable, so a file without a frame shows a loss. Recovery
applied that rule by the version of the node file. A migration that only raised this number could thus make every replica stale.

## Options

| Option | Result |
|---|---|
| Recover, and write a frame into a new WAL file and a new manifest | Not built. `migrate` has no restart marker. Its frame would take a write sequence, which hides a rollback by one write from the marker, and it would drop a defective last frame that the marker shows to be flushed. |
| Apply the rule by the version of the manifest | Chosen. The rule is a property of the program that wrote the manifest. |

So `migrate` recovers the directory without a write, and then replaces the node file with one rename. The node must continue a
WAL file without sector checksums in any case, because 0.4.0 leaves one if it stops just after `finalize-upgrade`. It leaves that file
as soon as the next one is prepared, creates none, and writes a new manifest at its start.

A directory that has joined no cluster needs no migration, since 0.4.0 formats at version 2.

## Tests

`migration.rs` of `twinlog-storage` crashes at each file operation of the migration and of the node's first run, with and without a
power loss, for each fixture. The tests that wrote key runs of version 3 now load fixtures, which the code of 0.4.0 wrote.
