# Forgetting expired producers

## Problem

A group kept each expired producer ID for ever, 16 bytes in a segment and 17 in the key index. A client is a producer in every group that it writes, so each restart of 200 processes added
800,000 IDs to the cluster, and no retention removed them.

## Options

| Option | Verdict |
|---|---|
| Treat an expiry as an idempotency key | The least code. But a producer can expire by a limit while a call of it is still on its way, so it needs a minimum age, which would also delay the keys behind it. |
| Keep the IDs in the applied state | Memory, and every checkpoint would write them. |
| A row kind with the entry's index, and a start index in the trim point | Chosen. Merges and compactions drop the rows and entries below it, as they do for idempotency keys. |

The leader must know an index below which all expiries are old enough. Segments have no timestamps for expiries, and accurate time marks are merged. So the command has a timestamp, and the state keeps
two batches: the older one waits for its age while the newer one collects. An ID is then refused for one to two times the longest of the idempotency window, the idle timeout and the longest call timeout.

The batches have counts, so the number of remembered IDs stays exact. A salvage compares it with the intact entries, and at 0 a new producer needs no lookup.

## Limits

An expiry from before format version 3 has no index in its row, and stays. A request that is repeated after its producer is forgotten applies again, as with an idempotency key.

Two seeds of a campaign did that, 62 and 67 s after the first attempt with a window of 200 ms. The first reaction, to send no such repeats, changed the test's workload and was reverted. The checker now accepts a
second outcome only after the entry that forgets the producer, and checks that entry's age. The Rust client ends an append's retries before then.
