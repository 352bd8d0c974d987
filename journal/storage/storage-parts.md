# The parts of storage

## Problem

`Storage` had 24 fields and methods in 28 files. Each job's completion was a closure over all of it, its deadline listed 18 timers by
hand, and a check for space debited nothing. Repair, transfers, compaction and the space monitor called each other.

## Design

[storage.md](../../docs/internals/storage.md) lists the parts. A part's method names the other parts that it uses as parameters, and
those form no cycle. Three things replaced the calls in the other direction:

| Was | Is |
|---|---|
| A write to another part's flag | `WorkRequests`, which that part reads at its next poll |
| Calls from the receiver into the repair | A returned `FetchOutcome` |
| Compaction and transfers asking each other | `TrimLimits`, which both use |

`RangeFetcher` has the downloads of snapshots, segment repairs and refills, and the probes of the loss search, with their IDs and timeouts.

A reservation counts only against the classes that compete with it. With one pool, a compaction, which reserves its whole input,
could make a repair look too large for the disk, and such a repair ends in a salvage.

## Not done

- The segment repair and the loss search still choose their sources separately. The first needs rounds of rejections before it may
  give data up, and the second a recent answer from every node.
- The requests for a WAL gap keep no state, and are repeated at each tick. They do not pass `RangeFetcher`.
- The parts still reach a replica's layout through the fields of `GroupLog`.

## Cost

The sources of the crate grew from 21,543 to 22,991 lines. The public methods now delegate, and parameters and imports take lines
that `&mut self` did not. No assertion was changed for this step, and 600 further seeds of the random-fault test passed.

One append with its flush and commit on the simulated disk takes 34,520 instructions against 34,010 before (callgrind, `opt-level = 1`).
It was 35,340 before idle parts ended their poll early. The difference is per poll and per job, and not per entry.
