# Checking tens of millions of calls

## Problem

A benchmark run must verify every answer, and the longest run has 90 million calls. A general linearizability
checker searches for an order, which is exponential in the concurrency, and a stalled group has thousands of calls
in flight at once.

## Options

| Option | Result |
|---|---|
| porcupine-rs for every run | Not usable at that size: it stores a bit set of all of a group's calls for each step. |
| Keep a copy or a hash of each value | 90 million copies are 27 GB, and a hash table lookup per record is the slowest step. Not built. |
| Take the order from the final log, and derive values from the record's ID | Chosen. |

A log tells the order itself. An append reports its offset, and a get or read reports the end offset that it saw. Each
call is then an interval of offsets and an interval of time, and linearizability is one condition: no call starts after
another has ended and takes effect before it. One sort and a suffix minimum check it. A refused condition has no offset,
but versions never return, so it is right from the first change of one of its keys onward. That lower bound goes into
the same check.

A value starts with its stream and its index in the stream. So the writer of a record is an array access, and its bytes
are recomputed. A call takes 48 bytes. At 1.2 million calls per second for 6 s, the whole command (start, load, reading
both copies of 5 million records, checking) took 11.5 to 13.3 s on 32 cores.

## porcupine-rs as the second opinion

Removed in 0.3.0; commit `05a98b1` has it. It ran only on histories that had passed, never on payments, and never rejected
one. `twinlog-audit` is the independent check. In 0.2.0 the random schedules 800 to 1199 passed both checkers, with 5.4 million
verified records, 500 accepted unavailable groups and 3,515 accepted lost single-copy records.

Its model rebuilds the log and shares no logic with the first checker.

- Concurrent reads of one state commute. If the search applies an append too early, it tries every subset of them before
  it backs out. The model therefore tells each append how many reads reported its offset, and refuses it until they are
  applied. That removes only orders that cannot succeed. With it, 9,828 group histories of the random schedules passed and
  none timed out.
- The pruning does not help on a history that is really wrong. With the condition check deliberately broken in the
  product, the searches of one test binary took 60 GB within 7 minutes. We had assumed that the timeout of 5 minutes was
  protection enough. Now the search runs only after the first checker has passed, and for at most 60 s.

## What may be excused

The first idea was to excuse any group that overlapped a wipe and some other fault. Most random schedules have such an
overlap, so that would have excused real bugs. Instead the harness reads the group's register at the end, and requires
that the very node that it names lost its storage. A lost write needs a rollback without a restart marker, on the node that
acknowledged it with one copy, between the copy and the kill, and above every offset that had two copies.

In 600 schedules this accepted 561 unavailable groups and 1,695 lost single-copy records, and rejected nothing.

## Checks that need the fault's exact time

Promise 4 and "an acknowledgement means flushed" can be checked from outside only if the fault was certainly in effect
for the whole call. So each process confirms a fault file before the interval starts, and the interval ends before the
first step of the heal. These checks found the first bug in bugs/testing/twinlog-harness.md.

## Several clocks

Wall clocks of separate machines differ by tens of milliseconds, which would hide most stale reads. The coordinator instead
bounds each machine's monotonic clock by 40 round trips before and after the load (39 µs on loopback). The order is checked
once over all machines with widened intervals, and once for each machine with exact ones.
