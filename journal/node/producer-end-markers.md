# How an expiry names a producer's last sequence

After `PRODUCER_EXPIRED`, a caller with an unanswered attempt could not learn its outcome. Three bugs came from that: two of idle
clients, and one of imports. Only the last option was built. The others were rejected by reading.

| Option | Result |
|---|---|
| The client replaces a producer that has been idle for nearly an hour | Misses other timeouts, evictions and imports. |
| The error says how long the producer was idle | A suspended client's clock would then apply a payment twice. |
| The sequence in the expiry's row of the key index | A row's target is an offset, which compaction and salvage interpret. It needs a new kind of row, and protects nothing before `finalize-upgrade`. |
| A second expired ID, the hash of the producer's ID and its last sequence | Chosen. Every release stores it as one more expired producer. |

The leader looks up the marker of the request's `confirmed_sequence`. If it exists, no later sequence was logged, and none ever will be.

A marker for the last *applied* sequence would also cover trailing refusals. But a late reply with such a refusal would then complete a
call that the client has already sent under its new producer.

**Cost:** an expiry permanently takes two IDs and rows instead of one, and a producer's first request looks up two keys.
