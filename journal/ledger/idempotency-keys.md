# Idempotency keys and expiring records

## Problem

A payment under `key_absent` forgot its decline, returned no first result, and left a key that no trim could delete. A node of
the target deployment will hold 700 million keys, so they cannot be in the state of a group, which is in memory and in every
manifest and snapshot offer.

## Design, and what was rejected

No option below was timed: the choices follow from the structure, and the sizes are computed.

| Question | Chosen | Rejected |
|---|---|---|
| What a row points to | The log index of the entry. A decline has no offset, and a segment finds an index as fast as an offset. | An offset with a placeholder record for a decline: readers would see it, and `next_offset` conditions would fail for no reason. |
| Where the result is | In the entry: key, fingerprint and balances. Compaction keeps that part, about 60 bytes for a UUID. Transfers, repairs and index rebuilds then need no new code. | In the row: balances have no fixed size, and a rebuild would lose them after a trim. |
| How a key expires | The leader logs an index below which keys are forgotten. A row is dead by one comparison, on both replicas at the same entry. | A time in each row: 8 bytes more, and each replica would decide by its own clock. |
| An expiring record | A flag in its row. It is absent below the start offset, and compaction turns it into a tombstone. | Dropping it at once. An older record of the key without `expires` would return at the next index rebuild. |
| A trim inside an append | It stays exact, and a read says `starts_inside_append`. | Rounding it down, which changes the `start_offset` that programs of 0.1.0 expect. |
| A fingerprint in version 1 | None. A repeat is compared with the logged records. | Seven bytes after the balances, which 0.1.0 would ignore. It works, but changes a frozen format. |

An append without an ID has the same size in both versions, except for one byte if its value has 64 to 127 or 8,192 to 16,383
bytes. A producer adds the 8 bytes of the fingerprint. To check, encode, verify and apply one append of 256 bytes with a producer
took a median of 246 ns in 0.1.0 and 325 ns afterwards (five alternating runs of 2 million on a loaded machine: 200 to 380, and 297
to 375). A node spends 22 µs or more on a write.

Two triggers had to be added so that space is freed when writes stop: a rewrite of compacted segments whose keys are all
forgotten, and a merge of all runs when they have twice as many rows as the segments have records and keys. The rule for a full
compaction now counts idempotency keys. Otherwise a group with a thousand balances and days of keys would have rewritten all
keys at nearly every trim.

## What the tests found

- The seeded storage test lost the result of a decline (seed 12). Two paths could do that, and both were fixed together: the
  drop of a damaged block counted only rows with offsets as lost, and a merge that dropped forgotten keys did not raise
  `reference_index`, so a peer that had not applied the expiry could be repaired from it.
- The simulator's rule that an append commits only in a generation for which it was sent failed for the library's keyed calls,
  which named none. The library now pins the generation of a call with a key, as it does with its own producer.
