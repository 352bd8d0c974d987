# Producers of 10,000 clients

## Problem

With 3,000 library clients on one group, 37% of the attempts got `PRODUCER_EXPIRED`, because a group kept 1,024 producers. Each expiry
also left two or three rows in the key index for ever, so every restart of a client cost that much in each group that it had used.

## The count

The limits on memory already bound the producers, at about 200 bytes each and 12 MiB per group. The default count is now 65,536, which
those limits reach first. An expiry removes its producers in one pass. A node's share is a sixteenth of its memory budget: 10,000 producers
in each of 13 replicas take 26 MB by calculation, but 10,000 in each of 1,000 replicas do not fit, and are still expired.

## Forgetting

| Option | Result |
|---|---|
| Drop the rows after an age | Built in `39093ce`. A late retry applied again. |
| A bound on the start times of forgotten producers | An idle client is always refused once. After a lost reply that outcome is unknown (`producer-end-markers.md`). |
| A bound on a log index that the client has seen | A new client knows none, so its first call in each group is refused. |
| A bound on the times of the first attempts of forgotten requests | Chosen. |

A request is *timed* if its `first_attempt_ms` is at most 1 s after its entry's timestamp, which one bit of the command records. Forgetting a
producer whose requests were all timed raises the bound to its last timestamp plus 1 s. A later request was never logged, and neither was
any higher sequence. It must confirm all lower ones. Safety needs no correct clock: one that is ahead leaves rows as before, and one that
is over an idle timeout behind gets a refusal that names the bound. A forwarded call then ends with an unknown outcome.

Rows remain for untimed producers, and for those that a limit expires: a bound near the present would refuse active clients.

In 1,200 simulator seeds, with client clocks from an hour behind to 5 s ahead, groups forgot producers 1,593 times without a violation.
The latency with 10,000 real clients was not measured.
