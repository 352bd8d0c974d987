# Checking the real consensus code

## Problem

The published specification is a draft that does not run, and it has no disks, timeouts or operators. A new model in a
specification language would check a copy, and most of our risk is in the code: held messages, write IDs, late replies.

## What was built

One `World` wraps real `Replica` values with disks, links and a store, and checks the promises after each step. The
exhaustive search, the random walks and the scripted tests all drive it, so each scripted race is also checked against
every property.

## What was tried

| Attempt | Result |
|---|---|
| Exhaustive search with each flush as a step | Of 14 scenarios that combine several faults, at least 10 did not finish in 20 s on 6 threads, at about 500,000 states/s. Flushes of two nodes multiply everything else. |
| Instant flushes where the scenario is not about them, and register call numbers left out of the hash | `reboot` fell from 1,666,646 states to 123,375, and `old-follower` from 643,991 to 49,394. Leaving out the call numbers alone took `bootstrap` from 878,146 to 180,169. Other scenarios keep delayed flushes. |
| Unbounded reordering | Did not finish in 150 s with three budgeted actions. Each rejected entry starts another synchronization, with new messages to reorder. With a budget of 2 overtakes, a larger scenario has 384,698 states. |
| `stateright`'s own simulation | Not used. Our loop needs weights that differ per walk, no clone per step, and one seed per walk. |
| Raw counterexamples | 400 steps, unreadable. Deleting runs of actions while the same property fails leaves 2 to 160. |

## What found the bugs

The guess was that the safety properties would. They found three small ones, about reported indexes and a retired
replica. The other twelve were stalls, which the liveness check at the end of each random walk found, some only after
hundreds of thousands of walks ([bugs/failover/twinlog-consensus.md](../bugs/failover/twinlog-consensus.md)). Without per-group heartbeats nothing
repeats a missed message, so each such gap is permanent. The exhaustive scenarios came later and found nothing new.

The liveness check had a blind spot: it discarded writes whose caller had given up. The simulation of whole clusters
found the stall that this hid. After the repair, 180,000 walks still did not reach that case, which needs a lost peer
too. An exhaustive scenario of 2,957 states does, so both kinds of search stay.

## Mutations

The mutations are substitutions that a script applies to a scratch copy. Cargo features or a runtime switch would be
faster to run, but would put unsafe branches into the product's source.

- `verify-before-the-flush` survived, and is equivalent: the hard state that says "verified" is written after the
  entries, and nothing uses it before it is durable. `verify-without-the-log` replaces it.
- Two scripted tests passed under the mutation that they were written for. In both, the broken code acts only at the next
  input, and the test gave none. They do now.
- Several mutations are caught only by scripted or unit tests. Some need three replicas and a long exact sequence. Others
  are harmless by themselves, because a second rule covers the same case.

## A property that was too strict

Walk 302,353 reported a commit in an earlier generation. A delayed `Synchronize` had created a learner of generation 2 after the
recovery to generation 3, and a delayed `Append` let it apply entries that the recovery had kept. Such a replica cannot vote or
serve. The property now allows exactly that, and still compares each of those entries with the commit order.
