# The migration of earlier formats

A node runs only at format versions 6 and 7. `StoredVersion` selects a decoder, and `ClusterVersion` what is written or sent.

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

## Formats 4 and 5

0.7.0 stopped running at these versions, which removed about 90 conditions. The same `migrate` covers them. Three things needed care.

| Concern | Decision |
|---|---|
| A migration skips the checks of `finalize-upgrade` | The checks of the store and the preparation of S3's registers run in the finalization to version 7, which every migrated cluster still needs. The check for grants of `id` could not stay there: a migrated node denies those IDs from its start, and the first edit raises the stored version. So `migrate` reads the node's cached access lists and refuses. `--deny-ids` continues, because a refusal without a way forward would need the old binary. An automatic grant of the prefix `''` was rejected: it silently keeps the hole that the grant closes. |
| A new client on an old cluster | Without its conditions it would send fields that old nodes drop, such as the idempotency key to 0.1. It now refuses metadata below version 6, in one place. |
| The scripts that need old releases | 33 tested only old programs or a running cluster at version 5, and are deleted. Those about stored data now run `migrate`. They did not become fixtures, because they depend on times such as an idempotency window of 12 s, or on mounts. Only `.ci/run --release` builds 0.1.0, 0.4.0 and 0.5.0 for them. |

No test writes a WAL file with one copy of each page any more. The stored directories of versions 4 and 5 cover that decoder.

## Tests

`migration.rs` of `twinlog-storage` crashes at each file operation of the migration and of the node's first run, with and without a
power loss, for each fixture. The tests that wrote key runs of version 3 now load fixtures, which the code of 0.4.0 wrote.
