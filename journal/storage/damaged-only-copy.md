# A damaged block on the only copy

## Problem

A transfer needs every block, and a repair needs the peer. So one flipped bit on a group's only copy kept all its other
data, and all later writes, on one disk. A block cannot simply be skipped, because of what outlives a trim:

| Lost | Wrong answer on the new copy |
|---|---|
| A key's latest record | An older value, "absent", or a balance of 0 |
| A tombstone | The deleted key returns. |
| A producer's expiry, an idempotency key | A late retry is applied a second time. |

## Options

| Option | Result |
|---|---|
| Drop the block once a trim and the key index show that nothing in it is needed | Release 0.1.0. It needed no format change, but a block with one live key stayed for ever, and the runbook had nine manual steps that ended in a forced recovery. Removed. |
| Log a command that declares the range lost | Not built. The loss would be final, although the peer that has the block may only be down. |
| Put placeholder entries into the segments | Not built. A follower that received them as entries would apply them, and its producer table would differ. |
| Keep lost ranges in each replica's layout, and send them with snapshots | Chosen. A range can be filled later, so giving it up too early does no harm. That removed the hardest question, which is when a peer is gone for good. |

Only hashes of the lost keys survive, under the secret of the node that lost them. The rows therefore carry that secret,
and a lookup in such a group hashes its key once more. A group without losses pays one emptiness test.

## What was not obvious

- **The index forgets deleted keys before the segments do.** For a lost tombstone there can be no row, while the older
  record is intact and would return on the new copy. The salvage therefore reads the whole log, and marks each key that the
  segments have and the index lacks. The same holds for a range that is filled in part.
- **Rows must be removed when a key is written again**, before its tombstone is dropped. The first design kept all
  tombstones of such a group instead, which would never have freed an expiring record.
- **A peer that is behind can have the first part of a block**, with writes that were acknowledged with two copies. A
  request for whole segments cannot get those, and the snapshot would then overwrite them. Hence a second kind of request.
- **Resetting a damaged index destroyed the evidence.** The old runs now stay until the rebuild ends. In a test with
  1,000 keys, one bad page and one bad block make 160 to 180 keys fail instead of all older ones.
- **An unnamed lost expiry made the group unwritable** for the Rust client, since every new producer might be the expired
  one. A flag "first attempt" is not safe: it would revive an expired producer without its results. The index that a
  producer was created after is.

## What the seeded test found

| Seed | Fault | Fix |
|---|---|---|
| 18 | A new range took its first offset from the nearest intact record, so it overlapped an older range. Filling it dropped the older one's rows, and a key became absent. | Ranges bound each other's offsets, and a fill keeps the rows of every remaining range. |
| 80 | An intact idempotency key was trusted although a range with unknown keys came after it. | The same rule as for records |
| 299, 321 | A fill had to rewrite a damaged segment, and had priority over that segment's salvage. | The salvage comes first. |

## A salvaged replica overwrote its intact peer

"Giving a range up too early does no harm" was wrong. A deleted file of 16 MiB has more than 250,000 rows, so its salvage
forgot the keys. Without them a fill is refused once either side has dropped a tombstone, and one expiring record is enough
for that. The search still counted the peer as asked, so the replica led, and its next snapshot destroyed the other copy.

| Option | Result |
|---|---|
| Count a node as asked only if it had nothing that is still missing | Chosen. It covers every reason for which a restore fails. The receiver of an offer checks the same, for a sender of 0.2.0. |
| Delete the damaged replica, and let it catch up as a new one | Not built. It gives up the second copy of all intact data, and the only copy of a solo leader's new writes. |
| Let the existing repair from index 1 also replace lost ranges | Chosen. It needs no new message, so a peer of 0.2.0 serves it. Alone, it left seed 10 of the 30 in the storage test unrepaired. |
| Filter a received range by the replica's own key index | Chosen, as the second attempt. The index knows which keys are deleted, so the peer may be behind, or damaged elsewhere. It scans the local prefix for each request, which is why the repair from index 1 comes first. |
| Take any part of a missing file that the peer has, before the salvage | Chosen. The replicas cut their segments at different entries, so "different" files overlap. Without this, deleting one file of 15 MB on each made all older keys unknown on both. |
| Keep the index through a salvage with too many rows, and fill by it | Not built. The fill of 0.2.0 would revive deleted keys on such an index after a step back. |
| No salvage that forgets the keys while no source is reachable | Chosen. The solo leader then also keeps serving the keys of its other files. |
