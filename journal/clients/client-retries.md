# Client retries, order and hedging

## Problem

A rack cut or a killed node fails thousands of calls at once. The client must send them again without applying one
twice, without reordering them, without calling an unknown outcome "not applied" (R16), and without a retry storm. It
must also leave a leader that is silent because it is isolated or paused. All of that has to be cheap
per call, because the benchmark's clients share the machine with the nodes.

The options below were compared by reasoning and by scripted tests on virtual time. Only the chosen ones were built.

## State per group, not per call

A task with its own retry loop and timer for each call is the usual design. Its retry traffic is the number of waiting
calls times the retry rate, and it grows for as long as an outage lasts. Calls also overtake each other.

The client is instead one state machine without I/O (`dispatcher`), behind one mutex. The target node, backoff and send
window belong to the group. After the first failure all calls move to the other replica at once, because that is what a
killed or stopped leader needs. After the second, one call searches for the leader and the rest wait. In the test
`retry_traffic_does_not_grow_with_the_waiting_calls`, a group with up to 4,000 waiting calls makes at most 50 attempts
in 3 s.

Callers and connection tasks lock the state directly. A central task with a channel would add a wake-up to each
direction. HTTP/2 pulls a batch when it can send, so batches grow with the load and there is no linger timer.

## One counter decides the outcome

A call counts its attempts that were sent and not answered with "not applied". It is "not applied" only if the count is
0 or the refusal is logged. A lost connection, a timeout and a superseded attempt need no handling of their own: they
never decrement the count. No call is sent before the node's response headers arrive, so calls for a node that accepts
TCP connections but is paused stay "not applied".

Reading the shard's code against the client showed three wrong guesses:

- I assumed that `PRODUCER_EXPIRED` is "not applied". The leader has to call it unknown, since it has dropped the
  results. The client would then never have moved a call to a new producer. It now refines that answer for its own
  producer, whose earlier attempts it has counted.
- I assumed that a node reports its own timeout as `DEADLINE_EXCEEDED`. A held call ends as `UNAVAILABLE`, which the
  client retried in the last milliseconds, and that turned "not applied" into "unknown". Any refusal after the node's
  deadline is now final.
- The node's deadline was 50 ms before the client's, but nodes check deadlines every 50 ms. It is now 100 ms.

## Order

Each append names the previous pending sequence in `after_sequence`. If one is refused, its successors in flight get
`SEQUENCE_GAP`. Resending each of them as it fails never ends on a busy group: new calls keep arriving behind a doomed
one, and are refused in turn. So a failure marks the attempts behind it, and a call waits while its predecessor is marked.

`confirmed_sequence` is the lowest pending sequence minus 1. It passes a call that timed out, which also stops a delayed
copy of that call. The price is that the caller cannot ask for that result later. Callers who need to do so pass their
own producer ID.

## Hedging with a read

The first plan was to send the oldest append to the other replica as well. That copies the payload, gives a call two
current attempts, and cannot be done for a forwarded append without a producer ID. The client sends a read beyond the end
of the log instead. A follower refuses it at once or holds it through the election, and only a leader answers
`OFFSET_OUT_OF_RANGE`. That costs one more round trip in a failover that takes 400 ms or more.

The hedge delay is 300 ms. In a rack cut the old leader answers after about 250 ms, so a shorter delay would probe every
group for nothing. A follower campaigns at 400 ms, and only for groups with a waiting call, so a longer delay would add
to the stall. Once a node has lost one group silently, its other groups are probed after 5 ms.

## Cost per call

`cargo bench -p twinlog-client` measures the client thread's CPU time per 256 B append, with HTTP/2 and TCP. A profile
put a third of it in `BTreeMap` operations: three sets per group, and the timers. A group's calls nearly always enter at
the back and leave at the front, so those three sets became sorted deques. The figures are medians of three alternating
runs, in µs, with the worst in parentheses. The 32-core machine had a load average near 70, so they are noisy and high.

| Groups | Calls in flight | B-trees | Sorted deques |
|---|---|---|---|
| 1 | 500 | 1.6 (1.7) | 1.5 (1.5) |
| 4,000 | 500 | 2.5 (2.6) | 2.1 (2.3) |
| 4,000 | 50,000 | 2.5 (2.6) | 2.1 (2.3) |
| 40,000 | 500 | 3.5 (4.0) | 2.9 (3.2) |

That misses my aim of 1 µs. The growth with the group count points to cache misses on each group's state. One thread
can still submit about 450,000 appends/s, three times what the benchmark asks of a client, so I stopped there.

## Check

`random_faults.rs` runs 400,000 appends in 200 seeded runs against a model of R16, with leader changes, resets, pauses,
reordering, expiry and lost replies. It checks that each append is applied at most once, in order and as reported, and
that no state leaks. I broke the client in three ways to see it fail: forgetting unknown attempts, omitting
`after_sequence`, and moving an unknown call to a new producer. Each was caught within the first 10 seeds.

## The generation of a retry

0.2.0 gave every deduplicated append the generation that the client had last seen, at first 1, and kept it after an attempt
with an unknown outcome. The aim was that no retry crosses a forced recovery. But the client cannot tell a recovery during
the call from one a month ago. So its first append to a recovered group failed for good whenever it met a failover.

| Option | Result |
|---|---|
| Start from `generations` of the metadata | Leaves the fault for 20 s after a recovery, and for a client whose metadata is older. |
| Ask for the generation before the first append | One more round trip, and the answer is stale again after the next recovery. |
| An append that accepts any generation keeps doing so (chosen) | No such failure. A recovery keeps or loses an append with its key or sequence, so no log has it twice. |

A caller who wants a retry to stop at a recovery sets `generation`, as with a generated client. The simulator now checks
"at most once" and "not applied" against the log of each generation, and that the client never changes a caller's generation.

## A node that only the client cannot reach

0.2.0 used the other replica as a forwarder only after its keepalive had closed the connection, which took 2.5 s. Until then the
follower rightly answered that the silent node leads. Calls with a timeout of 1.5 s failed.

| Option | Result |
|---|---|
| A keepalive of 100 ms | Not built: 6,000 pings/s from each client of 600 nodes, and every hiccup would cost a handshake. |
| Forward as soon as a call is slow | Not built: it cannot tell a cut from a slow disk, and doubles the load of a slow cluster. |
| Ping when calls are slow, and keep the connection of a silent node for 2.5 s (chosen) | Stall 171 ms with TLS and no failed call, against 1,521 ms. 218 ms against nodes of 0.2.0. |

Those are single runs on a busy machine, with 10 clients, 4 nodes and 4,000 calls/s. tonic has no ping on demand, so the client
uses `h2` directly. It also fetches the metadata on those connections.

**The first version made a slow cluster worse.** With 200 clients on a machine whose host withheld a quarter of its CPU time,
116,000 and 136,000 of 210,000 payments failed, against 22,000 to 68,000 before. Slow nodes counted as silent, so calls were
repeated, redirected and forwarded. And with many clients each slow call is alone in its group, so each caused up to four probes,
as in 0.2.0. Now the timeout of a ping grows by twice the slowest recent answer of any node, and probes are limited to a tenth
of the answered calls, except for a node that is known to have lost a group. The two limits were not measured apart.

## Handshakes

200 clients with TLS never recovered from their start. The guess was the fixed timeout of 2 s, after which a client abandons a
handshake that the node then still performs. That timeout now covers only the TCP connect. But the first second still failed calls, and
`bn_mul_mont_nohw` led the profile: rustls preferred P-384 for the key exchange, and rcgen made P-384 keys although the docs
said P-256. ring has only generic code for that curve. Sessions were not resumed reliably either, because all nodes have one
server name and so shared one entry of the client's cache. Each address now has its own.
