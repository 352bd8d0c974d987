# One admission rule for a full disk

## Problem

Testers showed ten ways to keep a disk full after its cause had ended. Each writer decided for itself whether it might write: deliveries stopped although they
free space, and expiries, seals and tails went on until the WAL stopped with the trim behind them. The simulator hid both, because it enlarged a disk by four
manifests and by all unwritten bytes.

## Options

| Option | Result |
|---|---|
| Keep the outbox in data files | Removes the factor of 8. It needs a format change, with repair, moves and migration for a new kind of extent. Not tried. |
| Only let deliveries use `min_free_disk_mb` | Ends two full disks. A full follower still gets no debit, so without a holder no credit is sent. |
| Also pair with such a follower | Each append would fence it again. Not tried. |
| Only bound the outboxes by the disk | A leader cannot ask a follower that is down, which is when outboxes grow. |
| Shrink `reserve` ahead of need | A program that fills the disk slowly would get that space. |
| Refuse all seals with the last of the space | `scan --all` and the backup, which frees space, would stop on disks that another program has filled. |

## Decision

| Free space | Who may take it |
|---|---|
| Above `min_free_disk_mb` | Every write |
| Down to half of that | Also the outboxes in the manifest, without making the disk full |
| Down to a quarter | Deliveries if no replica has space, expiries of holds, advances of cursors, parts of a tail |
| The rest | Seals, since [one group without them](../bugs/disk_space/full-group-stops-backup-of-all-groups.md) stops the backup of all |
| `reserve` | Trims, settlements, holding cursors, expiries of producers and keys, and 4,096 seals per node |

The rule is in `group/admission.rs` of the shard. The log's contents bound the last row, except for the rewinds of holding cursors, which need the role `operator`.
An outbox takes four times its size instead of eight, and six if `reserve` can protect it. So 32 MiB of outboxes never make a disk full with the defaults.
Beyond that, a node with less than 128 MiB to spare rejects transfers, and makes the leaders of its followers do the same.

The simulator no longer enlarges a disk for outboxes, or for unwritten bytes unless another program has filled it. Its estimate of what no trim frees now includes
holds, timers and the idempotency keys of transfers, and its operator adds space when a node says that a tail does not fit.

## What remains

- A follower that returns to larger outboxes needs four times the excess. Without that space and without a holder, the credits wait until it gets space
  (`credits_arrive_beside_a_follower_that_has_no_space_for_their_outbox`). Only the first option removes that.
- Time marks keep their own, stricter check. The cost on the commit path, two reads of the outbox's size, was not measured.
