# Combining two replicas that have both lost entries

A replica that has lost a block and its key index does not know the block's keys. Its peer may have the block, but each
drops tombstones at its own time, so the union of their entries can revive a deleted key.

| Option | Result |
|---|---|
| Replace the whole log (0.3.0) | It needs a complete source. It remains the first attempt. |
| Fill, and keep all older keys of the unknown hashes failing | Rejected on paper: it loses keys that the peer can answer. |
| Ask the peer for each doubtful key | Rejected on paper: it needs a cursor over all keys, against a changing log. |
| Replace the log, and adopt the source's rows | It covers only a source without lost ranges. |
| Stage the peer's log with its losses, and derive the unknown rows from it | Chosen. It changes only the losses, and the existing fill writes the entries. |

A tombstone is dropped only after the older records of its key. So a record that the source has dropped is superseded, and one
that it has is the latest unless a tombstone may lie where the source cannot see and this replica has dropped records.

Some keys stay undecidable. Replica A has lost block 2 and has a record of key k in block 1. Replica B has lost block 1 and has
compacted block 2. In one history block 2 had a tombstone of k, and in another a record without a key. Without their indexes, both
disks are the same in the two histories. Such a record gets an *unconfirmed* row: it is kept, and its key fails until it is written.

The cost is one download of the peer's log up to the last lost entry or dropped tombstone, for every 125,000 rows.
