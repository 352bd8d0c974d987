# Where the time goes at full size, during the work on 0.7.0

**Questions.** [In 0.6.0](full-size-0.6.md) the store answered 30,000 reads per second, and neither its thread nor its network was shown to be the limit. The simulator's
store is calibrated on that run, so it cannot tell either. On separate machines:

1. How many batched reads of node records do three witness machines answer, with the CAS service and with relays before etcd? That needs 16 machines.
2. Do the scripts work, including the return of a rack from a power loss? That needs the same 16.
3. What is left of the cost of a cut at 600 nodes, and what comes next? That needs 186.

The machines are those of that page: shared hosts, and a network that is tunnelled in software on the same cores. Each figure is one run. Times are in ms.

## The store alone (ccfd5209)

`measure_records` ran 299 clients on 13 machines against three witness machines with 8 cores. A *wait* is from a write to the end of a read that started after it.

| Route | Writes/s | Wait p50 / p99 | Reads/s | A read's p50 |
|---|---|---|---|---|
| CAS service | 7,800 | 4.5 to 5.2 / 12 to 23 | 8,800 | 2.7 |
| | 30,000 | 5.8 to 6.5 / 26 to 36 | 28,000 | 3.5 |
| | 150,000 | 9.7 to 11.9 / 22, and in a repeat 14.3 / 36 | 55,000 | 5.1, and 7.8 |
| | 455,000 | 11.7 to 13.0 / 37 | 48,000 | 5.4 |
| The same behind 6 relays | 7,700 | 9.7 / 40 | 8,600 | 7.3 |
| | 150,000 | 12.3 to 15.6 / 35 to 54 | 58,000 | 7.0 to 8.0 |
| etcd with TLS, a relay on each member | 7,800 | 19.5 / 150 | 7,400 | 12.7 |
| | 150,000 | 31 to 47 / 165 to 330 | 20,000 to 26,000 | 18 to 20 |

Overload now gives larger batches instead of a queue: three times the writes cost 2 ms. But the main thread of a CAS process used 87% of a core, also behind the relays,
and the tunnel of its machine another 120%. So both limit it.

## 40 nodes through a partition and a power loss (74138982)

At 10,000 payments/s, with all leaders in rack-a, a real partition stalled writes for 125 ms, and the power loss of rack-a for 383 ms. All groups were paired 2.0 s after the heal was
ordered, and 3.2 s after the restart of that rack. No call failed, and the history had no violation. This is the first test of the return from a power loss on separate machines.

Leading nodes waited for a core for 13% of the time when healthy, and for 35% on one copy, because four of them share a machine with its tunnel.
The controller again started moves, 53 of them, away from one machine with 38% of steal.
