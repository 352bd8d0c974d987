# The chunks of interrupted metadata edits

An edit writes chunks under a random ID, and then the head. After an interruption nothing knew those chunks. With 40,000 groups, about 100 interruptions filled the
CAS service (`interrupted_edits_fill_witness`).

| Option | Result |
|---|---|
| List the keys | Not built. The CAS service has no such call, and a listing does not tell an interrupted edit from a slow one. |
| Reuse fixed chunk keys | Not built. A slow edit could overwrite the chunks of the one that has won. |
| A list of uploads in the store | Chosen. It needs no clock, and adds two reads and two small writes to an edit. |

An applied write of the head makes every upload that was listed earlier unusable, so its writer deletes those. That alone does not bound a series of interruptions
without a success. So at 32 pending chunks, an edit rewrites the head with a new nonce, which cancels the others. It first waits for the time of one upload at 1 Mbit/s,
or concurrent edits could cancel each other for ever.

Chunks still stay if an edit is cancelled, writes a further chunk and is then interrupted, or if it ran before format version 5.
