# A damaged block on the only copy

## Problem

A transfer needs every block, and a repair needs the peer. So one flipped bit on a group's only copy kept all its other
data on one disk for ever. A trim did not help: compaction skipped a damaged group, would have failed on the block, and
was also held back by the transfer that kept failing.

A block cannot simply be skipped. It can hold three things that outlive a trim:

| Lost | Wrong answer on the new copy |
|---|---|
| A key's latest record | An older value, or "absent" |
| A tombstone | The deleted key returns. |
| A producer's expiry | A late retry is applied a second time. |

## Options

None but the chosen one was built.

| Option | Why not, or why |
|---|---|
| Send a placeholder for the range, which answers `DATA_DAMAGED` | The peer cannot know which keys it hides: only their hashes survive, under the sender's secret. It would have to refuse every key that was not written since, or look up each key under two secrets. Both change the disk format. |
| A command that accepts the loss and deletes the block | Lost keys become absent, so a balance restarts at 0. That needs a new generation, which `cluster recover` already offers. |
| Drop the block when the key index proves that compaction would drop all of it | Chosen. It needs no command, no format change and no consent, because no answer changes. |

The index names the offset of each key's latest record. An expiry's row has no position, so the intact blocks are searched
for every expiry. Tombstones need no proof: the same job compacts the log from its start, and so drops the older records.

## Costs and limits

- The readable history before the block is trimmed too, so the runbook exports it first.
- The check reads the whole index, and up to the whole log if producers have expired. A failed check is therefore repeated
  only after a further trim or further damage.
- A key whose name nobody knows, a lost expiry or a damaged index keeps the block. The runbook then uses an export and a
  forced recovery.
